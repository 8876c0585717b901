# A restart of a gateway that had been renamed to a former name put a loss on record

**Fixed** by [store ids](../store-ids.md). The tests are `ReturningName.IsNoLossIfItIsStoppedAndStartedBeforeThen` and `Renamings.*BesideANewerGateway`. The rest of this page is from before that.

**Found by** the tester of the history fixes, a model. [Waiting for every peer](absent-peer-excuses-a-lost-disk.md) caused it.

**Showed:** GW-2 was renamed to the former GW-1, and got `punctual restart` before GW-4 had started. No row was missing, but `history` exited 1 for all time (3 of 3).
**Cause:** only a first start accepts a peer's word that a life is from before the name left. The second start took that life for a lost disk, beside the open departure of GW-2.
**Fix:** such a first start notes `stopped-new` as it closes its disk. A `restart` that keeps its place goes on as that first start, and waits for every peer.
No life can come between the two, so the verdict is the one that it would have had with no restart. A store without the note opens as before.
**Left then:** a stop and a start in that time, or a `restart` that loses its place.
So does one that keeps it, if the only peer that it has heard joined after the name left, as the last tester of the record saw (4 of 4). That peer can't excuse the name's old batches, so `Standing::close` notes no clean stop. No fix was tried for that case.
**Tried:** going on as a first start after any clean stop. That cures it, but the folder may have been rolled back to that stop with its only witness. The gateways see the same, and a short history was then called whole.
That is [a listed issue](every-gateway-replaced-at-once.md) for any other name, but the false warning is the lesser harm.
**Tests:** `ReturningName.*`, of which `KnownIssue*` is expected to fail, as is `Renamings.KnownIssue*BesideANewerGateway`. `IsALossIfItIsRolledBack*` fails with the attempt.
