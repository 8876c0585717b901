# `restart` ended a serving gateway whose store took no writes

Found by the operator's tester, a model.

**Cause.** The check before a restart opens the store only to read. A gateway can run on with such a store, but can't start with it.

**Fix.** A gateway whose disk has failed refuses to restart, and says why. If the disk fails within the restart, that waits for as long as it takes. A stop does not wait.

**What failed.** At first every such restart waited. The tester of that fix, a model, showed that it gave up after 24 h and ended the gateway, and that it went off unchecked when the disk came back, though `restart` had reported a failure.

**Left.** A restart that is caught by a failure still goes on later, without a new check of the program. A disk that fails after the old program has closed it ends the gateway, as a crash would.

**Test.** `test_failed_disk.py`, `test_a_restart_is_refused_while_the_store_takes_no_writes`.
