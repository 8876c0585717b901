# A power cut after the first `provision` emptied the devices' files

**Found by** the tester of power cuts, a model, with a library that drops unsynced writes. `new.mark` was empty too, so edits were refused.

**Cause:** a new plant's device files were not synced, to save time, and the mark got its text after its sync.
**Fix:** all are synced, as is the removal of a device's file.
**Cost:** two syncs for each device in the first `provision` or `run`.
**Test:** `ProvisionSyncs`, which follows every write with `strace`.
