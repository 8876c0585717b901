# Backups that were first tried as a drill served a revoked client

**Found by** a tester, a model.

**Showed:** all gateways were restored and started with `drill` files. Once those were deleted, a client that had been revoked since the backup moved a valve.
**Cause:** only its first start shows that a folder is a copy, and a drill made no `revoked.unsure` then.
**Fix:** a drill makes that file too, and ignores it.
**Cost:** gateways of a drill that become the real plant wait for `renew`, like any that are restored.
**Test:** `test_gateways_that_are_all_restored_still_wait_after_a_drill`.
