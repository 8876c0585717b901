# Opening a new valve held up the other valves' watchdogs while the flash hung

**Found** by a tester, a model. A valve stood at its last command for 15 s, where its watchdog was 2.25 s.

**Cause.** `read_fence` synced the new valve's line on the device's loop.

**Fix.** That write is in the background, and is waited for only 50 ms.

**Cost.** On a slow flash, some valves get their line only with their first fence. A sensor's note is still written on the loop, without a sync, which a frozen file system would hold up.

**Test.** `FenceInTheBackground.OfANewValveIsReadWhileTheDiskHangs`.
