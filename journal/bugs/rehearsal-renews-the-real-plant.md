# A renewal on a copy of the state folder changed the real plant

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** the original took the copy's keys, or called its own authority retired.
**Cause:** the records outside the folder went by the plant's id alone, so the original passed for a restored backup.
**Fix:** a copy with a file named `drill` writes no record outside itself. The first fix guessed instead, and took any younger folder for a rehearsal. But a plant that has moved and gone back leaves the same files, so that [revived retired keys](older-folder-forgets-revocation.md), and a restore still took the rehearsal's.
**Cost:** the operator must say so. Otherwise the original takes the copy's keys, and says that it does: `AfterARehearsal.KnownIssue*`.
**Test:** `test_a_renewal_on_a_copy_leaves_the_original_its_keys`, `AfterARehearsal.*` and `RestoredState.AtAnotherPathCatchesUpToo`.
