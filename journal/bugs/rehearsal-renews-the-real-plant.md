# A renewal on a copy of the state folder changes the real plant

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** the original took the copy's keys, or called its own authority retired. 0.3.0 did not do this.
**Cause:** the record of renewals outside the folder goes by the plant's id alone, so the original passes for a restored backup.
**Fix:** none yet. The record should know which folder made it. It stays, since without it a backup revives retired keys.
**Cost:** None.
**Test:** `test_known_issue_a_renewal_on_a_copy_leaves_the_original_its_keys`.
