# A new machine had no doubt if its predecessor had only lent its disk

**Found by** the operator tester, a model.

**Showed:** `caught_up` was 1 at once, and history exited 0 without 138 of 169 readings.
**Cause:** a first start looked for an earlier life only among the origins of offered batches.
**Fix:** peers name the life that they knew. See [the design](../trusting-a-disk.md).
**Cost:** after a first start or a stop of the whole plant, answers for the time before it warn until every gateway has been heard.
**Test:** `Standing.ANewMachineIsInDoubtThoughItsPredecessorOnlyLentItsDisk`.
