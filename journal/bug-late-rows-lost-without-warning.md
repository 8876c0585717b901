# Rows that had waited for a gateway were lost with no warning (partly open)

**Found by** the record tester, a model.

**Showed:** a controller was cut off for 20 s, and two folders were backed up meanwhile and restored later. History lacked 44 command and status rows, and exited 0. One restore and one absent gateway were enough.
**Cause:** a doubt begins just before a disk's newest row. Rows that waited are stored later, under their own earlier times, and a lag of under a minute was neither noted nor allowed for.
**Fix:** a gateway in doubt doubts all of a controller's earlier rows, so with one lost disk any wait is covered. A possible loss reaches back over the minute that is never noted.
**Cost:** while one gateway is in doubt and another absent, every query for commands or status warns. After a power cut of two gateways, so do those for the minute before it.
**Still open:** rows that waited for longer, if both disks that saw them come are lost. Letting a loss reach back without limit would cover it, but then a plain power cut would put every earlier command in doubt for a week.
**Tests:** `Standing.ALossIsWarnedOfAtTheTimesOfRowsThatHadWaitedForAGateway` and `AnOldDiskDoubtsRowsThatHadWaitedForAnyTime`. `ALossIsWarnedOfAtTheTimesOfRowsThatHadWaitedForMinutesKnownIssue` is expected to fail.
