# `provision` makes `apply` forget that a setting needs a restart

**Found by** a model, as a lead, and shown by the test.

**Showed:** `apply` named an edited radio setting until `provision` ran, although no part had restarted.
**Cause:** the state folder records the settings that were last given out, and `apply` takes those for the ones in use.
**Fix:** beside a running plant, `provision` keeps the former settings and the time. Gateways tell `apply` how long the plant has run, so it knows which it started with.
**Cost:** one more file. The plant's age passes through gateways that restart in turn only up to an hour, so that passes for a restart of the plant if it comes later than that.
**Test:** `test_a_setting_still_needs_a_restart_after_provision` and `EditedSettings.*`.
