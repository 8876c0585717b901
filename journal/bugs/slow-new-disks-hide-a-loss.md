# With every gateway on a new machine, slow disks hide the loss for a moment

**Open.** Found by `punctual swarm --seed 2000646` at 7e574e26, as `history_gap`, and traced by a model. It has been shown in the simulator only, and no fix was tried.

**Showed.** Both gateways started from their first folders on new machines whose syncs took about 0.35 s. A controller told each of the old stores within 20 ms. Still, 0.4 s after the start an empty history had no warning. The loss was on record at 0.8 s, and later answers warned. With fast disks the test below shows no such answer.

**Cause.** Until a new store's number is synced, `StoreTracker::describe` offers `table_before_id_`, which does not say that the old store is gone. Both gateways still ended their catching up at 0.2 s. Each then knew of its own loss, and took the other's old store to be live.

**A fix to try.** An offer without a mark should not end the wait for that peer. That delays a gateway's readiness by its peer's first sync, and so changes the timing of every start.

**Test.** `LostPast.KnownIssueOfEveryGatewayIsNotReportedWhileTheNewDisksAreSlowToSync`, expected to fail.
