# A stopped `apply` spoke of a revoked device, where there was none

**Found by** a tester of the wait for a new hop key, a model. That wait caused it.

**Showed:** at Ctrl-C in any trial.
**Cause:** no gateway had yet reported on the last version, which counted as owing the key.
**Fix:** it warns only if a gateway says so, or this change has revoked a device.
**Cost:** None.
**Test:** `test_a_stopped_trial_speaks_of_no_revoked_device`.
