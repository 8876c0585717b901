# One copy damaged and the other disk replaced gave no warning

**Found by** the storage tester, a model.

**Showed:** history lacked 544 of 7,147 readings and exited 0.
**Cause:** the damaged gateway just stopped offering those batches, so the new disk was level. One gap is taken as harmless.
**Fix:** offers name damaged batches. If a gateway still lacks them when its doubt ends, a possible loss goes on record.
**Cost:** with four or more gateways that may be a false alarm, if they were not its to keep and were about to be mended.
**Test:** `DamageAndANewDisk.AreALossIfNoCopyIsLeft`.
