# A store that was set aside kept its reserve

**Found by** a tester of the fixes to stores, a model.

**Showed:** it held 45 MiB of a 100 MiB disk, so its successor trimmed fresh rows.

It was a hole in [another fix](full-disks-delete-new-rows.md), whose entry has the cause, the mended fix and the tests.

**Cost.** Counted in that entry.
