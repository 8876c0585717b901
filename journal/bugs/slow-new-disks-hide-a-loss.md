# With every gateway on a new machine, slow disks hid the loss for a moment

Found by `punctual swarm --seed 2000646` at 7e574e26, as `history_gap`, and traced by a model. It was shown in the simulator only.

**Showed.** Both gateways started from their first folders on new machines whose syncs took about 0.35 s. A controller told each of the old stores within 20 ms. Still, 0.4 s after the start an empty history had no warning. The loss was on record at 0.8 s, and later answers warned. With fast disks the test below showed no such answer.

**Cause.** Until a new store's number is synced, `StoreTracker::describe` offers `table_before_id_`, which does not say that the old store is gone. Both gateways still ended their catching up at 0.2 s. Each then knew of its own loss, and took the other's old store to be live.

**Fix.** `StoreTracker::untold_loss_in`. A gateway that has lost a store, whose rows are not yet copied again, vouches for none of that time while a peer's last offer has no mark. An offer has one as soon as it tells the whole table.

**Not taken.** Waiting for such an offer before catching up would delay readiness by the peer's first sync, at every start.

**Cost.** While one store is being refilled, an answer may warn until each peer has synced its own start. Only answers of history change.

**Test.** `LostPast.OfEveryGatewayIsReportedWhileTheNewDisksAreSlowToSync`. Without the fix, its answers lacked 5,920 rows in all with no warning. The seed passes too.
