# `run` takes channels that `apply` has refused

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** a device on another machine was no longer heard. 0.3.0 does this too.
**Cause:** `Ungranted` has no channels.
**Fix:** none yet. It should have them.
**Cost:** None.
**Test:** `test_known_issue_run_leaves_out_channels_that_apply_refused`.
