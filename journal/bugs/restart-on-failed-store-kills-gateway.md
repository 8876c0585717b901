# `restart` ended a serving gateway whose store took no writes

Found by the operator's tester, a model.

**Cause.** The check before a restart opens the store only to read. A gateway can run on with such a store, but can't start with it.

**Fix.** A gateway whose disk has failed, or has hung for 5 s, refuses to restart, and says why. Giving back the boot counter is now a step that can be undone: if it takes over 5 s, or the store fails meanwhile, the restart is given up.
Before that, every read and write that is under way must end within 5 s, and the last write must have succeeded. That costs a restart up to one sync.
After that the old program has closed its store. If the new one can't open the folder, the store or the counter, it tries again for 10 s while the deputy serves.

**What failed.** At first every such restart waited. The tester of that fix, a model, showed that it gave up after 24 h and ended the gateway, and that it went off unchecked when the disk came back, though `restart` had reported a failure.
The second fix refused only for a write that had returned an error. The operator's tester, a model, showed the same ending with a disk that hangs.
The tests of a failure after the check once moved the store away before the restart. That also fails the old program's writes, so they passed only while the check was slow to notice. They now block the opening alone.

**Left.** A failure that begins after the last check and lasts over 10 s ends the gateway, as a crash would. Waiting longer does not help: the deputy has given up the boot counter, so it must end when its block of frame counters does, in about 14 s on the busiest gateway.
Waiting for as long as the deputy lives was tried. A small plant's gateway was still there after 62 s, but it had no metrics, served a client that its `revoked.txt` named, and ignored SIGTERM. That is worse than an end after which systemd starts it again.
A cure has to let the deputy keep the counter, and all of its duties, until the new program has the store.
A store that begins to hang after that last check, or as it is closed, holds the restart up, and that goes on later without a new check. The gateway serves meanwhile. A close that has begun can't be taken back: the thread that hangs still has the store.

**Tests.** `test_failed_disk.py`: `test_a_restart_is_refused_*`, `test_a_restart_is_given_up_*`, `test_a_restart_that_is_caught_*` and `test_a_restart_outlasts_a_short_*`; `Standing.ADiskWhoseSyncHangsIsNotFitForARestart`.

**A long failure is now outlasted too.** The deputy serves for as long as the new program can't open the store. After a second it reads the folder and serves the metrics, and it takes further boot counts on its peers' record, which used to end it. A signal to stop ends both in order. A `place` that can't be read or written only makes the gateway join afresh.
It tells them its last count before it ends (`DeputysCounts.*`). If it is cut off from all of them from then on, the next start may use those counts again, as after a disk that outstays its reserve.
A store that hangs as it is closed can't be taken back, since its thread is stuck in the kernel. The gateway serves on with its peers' disks, `restart` says so after 5 s, and the restart ends once the disk answers.
Tests: `test_a_restart_outlasts_a_long_failure_*`, `test_it_stops_in_order_*` and `test_it_serves_on_and_restarts_later_*`.
