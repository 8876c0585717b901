# `provision` from a backup writes channels that the plant has left

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** a device with its new file was not heard. 0.3.0 did not do this.
**Cause:** channels that were changed with the plant stopped are not in the lists, so `hold_back` takes the backup's for those in force.
**Fix:** none yet. Gateways should report their channels. Holding back stays, since without it an edit reaches the folders untried.
**Cost:** None.
**Test:** `test_known_issue_a_backup_provisions_the_channels_in_use`.
