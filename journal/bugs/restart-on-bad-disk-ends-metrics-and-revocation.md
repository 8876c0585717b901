# `restart` on a failed disk left a gateway deaf to `revoked.txt`

Found by the operator's tester, a model.

**How it showed.** The gateway served on without metrics, and confirmed the command of a client that had since been put on its list.

**Cause.** A restart first closed the metrics and left the loop that reads the folder each second. Then it waited, for up to a day, to write its boot counter.

**Fix.** It goes on reading its folder while it waits, says what it waits for, and closes the metrics last.

**Test.** `test_failed_disk.py`, `test_a_restart_that_waits_for_the_disk*`.
