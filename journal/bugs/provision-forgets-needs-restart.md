# `provision` makes `apply` forget that a setting needs a restart

**Found by** a model, as a lead, and shown by the test.

**Showed:** `apply` named an edited radio setting until `provision` ran, although no part had restarted.
**Cause:** the state folder records the settings that were last given out, and `apply` takes those for the ones in use.
**Fix:** none yet.
**Cost:** none, since nothing was changed.
**Test:** `test_known_issue_a_setting_still_needs_a_restart_after_provision`.
