# A device used a new key whose file was not yet on its disk

**Found by** a model that read the code while it cut the power of live plants. No cut was made to show it.

**Cause:** the operator copies the `.device` file, and `renew` retires the old key seconds later. A power cut before write-back would leave the device an empty file, or its old one.
**Fix:** a device syncs a file that has a former key, on a thread. A copied `credential.pem` is still the operator's to sync, as the manual says.
**Cost:** One sync on each device in a renewal.
**Test:** `test_a_device_syncs_the_copied_file_of_a_new_key`.
