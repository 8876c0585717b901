# `restart` ended a serving gateway whose store took no writes

Found by the operator's tester, a model.

**Cause.** The check before a restart opens the store only to read. A gateway can run on with such a store, but can't start with it.

**Fix.** A gateway whose disk has failed, or has hung for 5 s, refuses to restart, and says why. Giving back the boot counter is now a step that can be undone: if it takes over 5 s, or the store fails meanwhile, the restart is given up.
After that the old program has closed its store. If the new one can't open the folder, the store or the counter, it tries again for 10 s while the deputy serves.

**What failed.** At first every such restart waited. The tester of that fix, a model, showed that it gave up after 24 h and ended the gateway, and that it went off unchecked when the disk came back, though `restart` had reported a failure.
The second fix refused only for a write that had returned an error. The operator's tester, a model, showed the same ending with a disk that hangs.

**Left.** A failure that begins after the last check and lasts over 10 s ends the gateway, as a crash would. Waiting longer does not help: the deputy has given up the boot counter, so it must end when its block of frame counters does, in about 14 s on the busiest gateway.
A store that begins to hang in the 5 s before it is closed, on another disk than the counter's, or as it is closed, holds the restart up, and that goes on later without a new check. The gateway serves meanwhile.

**Tests.** `test_failed_disk.py`: `test_a_restart_is_refused_*`, `test_a_restart_that_is_caught_*` and `test_a_restart_outlasts_a_short_*`; `Standing.ADiskWhoseSyncHangsIsNotFitForARestart`. `test_known_issue_a_restart_outlasts_a_long_*` is expected to fail.
