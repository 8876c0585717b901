# `restart` ended a serving gateway whose store took no writes

Found by the operator's tester, a model.

**Cause.** The check before a restart opens the store only to read. A gateway can run on with such a store, but can't start with it.

**Fix.** A restart waits until the disk takes writes again, and the gateway says so. A stop does not wait.

**Left.** A disk that fails within the restart itself still ends the gateway, as a crash would.

**Test.** `test_failed_disk.py`, `test_a_restart_waits_for_a_store_that_takes_no_writes`.
