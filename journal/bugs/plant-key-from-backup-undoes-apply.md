# `renew plant-key` from a backup handed devices their old lists

Found by the tester of access, a model.

**How it showed.** Flows that `apply` had added after the backup fell silent once the files were copied.

**Cause.** It changed only the keys in the backup's device files.

**Fix.** It writes whole files from the lists in force, with the code that `provision` uses. No cost.

**Test.** `test_retired_keys.py: test_a_renewal_from_a_backup_gives_devices_the_lists_in_force`.
