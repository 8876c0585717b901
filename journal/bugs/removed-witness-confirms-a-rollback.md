# Taking the only witness off the lists confirms a folder that was rolled back (a limit of the fault model)

**Found by** the tester of the history fixes, a model.

**Showed:** GW-1 was stopped and got a snapshot, and GW-3 was stopped. GW-1 and GW-2 acknowledged readings and were killed. GW-1 was rolled back in place, and GW-2 taken off the lists. `history` lacked about 30 readings and exited 0 (3 of 3). A backup that is restored as a copy warns.
**Cause:** only listed peers are asked to confirm a clean stop.
**Tried:** a gateway that is confirmed beside an open departure records its doubt as a loss. History then warns here, and also after a removal in which nothing was lost.
**Why nothing else can do better:** leave out GW-1's second life and the rollback, and the plant is sound. GW-1's folder is then the very snapshot, and GW-3's is the same too, since it was off. Only GW-2 knew the difference, or a controller that ran through it.
So a gateway that warns of the one also warns of the other, which is the manual's way to remove a gateway.
**Tests:** `RemovedWitness.*` has both, and `KnownIssue*` is expected to fail. `CostsASoundPlantNothing` fails with the attempt.
