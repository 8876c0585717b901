# A renewal on a copy of the state folder changed the real plant

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** the original took the copy's keys, or called its own authority retired.
**Cause:** the records outside the folder went by the plant's id alone, so the original passed for a restored backup.
**Fix:** each path has its own records, and a folder never follows those of a folder that it has found to be younger than itself. Going by the path alone would have let a backup at another path revive retired keys. A second tester, also a model, showed that a later move forgot which folders were copies. A new path now inherits that.
**Cost:** a backup that is restored before the original has been used again still follows the rehearsal, since that looks like a plant that has moved. It says so. So does any folder on a file system that keeps no times of birth.
**Test:** `test_a_renewal_on_a_copy_leaves_the_original_its_keys`, `AfterARehearsal.*` and `RestoredState.AtAnotherPathCatchesUpToo`.
