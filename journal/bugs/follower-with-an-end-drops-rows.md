# `--follow --to` left out readings from just before its end

Found by a tester, a model, on real processes.

**How it showed.** Around restarts of gateways, 15 of 33 followers lacked about a dozen readings, and exited with 0.

**Cause.** A batch was put aside until the scan had passed its end, which never happened if it straddled the scan's own.

**Fix.** Only late batches are put aside now, and a scan ends only once none is.

**Cost.** None.

**Test.** `ScannedHistory.AFollowerThatEndsJustAfterARestartHasEveryRow`.
