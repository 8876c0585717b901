# On a new machine, a backup set the record of renewals aside

**Found by** a tester of [the guard for rehearsals](rehearsal-renews-the-real-plant.md), a model. It was never released.

**Showed:** `run` on a backup started with an authority that had been retired as stolen, and a retired credential moved a valve.
**Cause:** any folder that was older than the first recorded one passed for the plant's own. That rule was meant for folders of 0.3.0.
**Fix:** this release's folders, and so their backups, have a file that shows that they were recorded.
**Cost:** none is known. A backup of 0.3.0 still wins so, which the README lists.
**Test:** `RestoredState.OnANewMachineTheBackupThatItCameFromCatchesUpToo`.
