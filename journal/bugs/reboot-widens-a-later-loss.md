# A reboot beside a dead gateway widens a later possible loss

**Fixed** by [store ids](../store-ids.md). The test is `RebootBesideADeadGateway.LeavesNoLossAfterALaterCrash`. The rest of this page is from before that.

**Found by** the tester of the history fixes, a model. [Asking every peer after a reboot](absent-witness-confirms-a-rollback.md) caused it.

**Showed:** GW-3 was killed. GW-1 was stopped for 4 s, ran beside GW-2, and later crashed. Once GW-3 was back, the loss on record ran from the stop to the crash (4 of 4). No row was missing.
**Cause:** the reboot is still unconfirmed at the crash, so its doubt stands. An offer has one span, so the two doubts are joined, with all the time between them.
**Tried:** the start after the crash first asks every peer about the reboot, and doubts only the crash's span if none objects. That cures it.
**Why it was not kept:** it hides a real loss that is reported now. If the reboot was a rollback, and the dead gateway is rolled back too, nobody objects.
**What would do:** two spans in an offer, so that each is recorded and the time between is not. That is a change of the wire. If only the gateway itself recorded the earlier span, its peer could become whole before hearing of it.
**Why the cause stays:** without it, a short history is called whole.
**Tests:** `RebootBesideADeadGateway.KnownIssue*` is expected to fail. `Standing.RowsThatTwoRollbacksErased*` fails with the attempt.
