# A removed gateway that still ran could have a short history called whole

**Found by** a model that read [the fix for an undone renaming](undone-rename-invents-a-loss.md), which caused it. Shown on the gateways' logic with fake wires, and not on live processes.

**Showed:** GW-0 learnt that it was off the lists while its wire stalled for 0.5 s. When GW-1 went off too, the answer lacked the readings that only those two had, and was called whole. That took one of ten timings.
**Cause:** a whole gateway settled any departure of its own, listed or not. Peers that have the new lists ignore its offers, but one offer can get ahead of the lists. It then told them that the departure was settled, and they believed that for good.
**Fix:** it settles only the departures that its own lists name, and only while those list it again.
**Why not just check that it is listed:** it can hear of its departure from a peer's offer before it has the lists that drop it.
**Cost:** a removed gateway that still runs has `caught_up` 0 and says that it has left. One that is put back by lists that don't name its departure counts as absent until the others have made their copies.
**Wrong guesses:** the first tests passed without the fix. In one the third gateway had fetched the rows by then. In the other GW-0 was in its first life, in which it settles nothing.
**Tests:** `RemovedOnASlowWire.*`, `RemovedButRunning.*`.
