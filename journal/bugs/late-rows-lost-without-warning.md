# Rows that had waited for a gateway were lost with no warning

**Found by** the record tester, a model.

**Showed:** a controller was cut off for 20 s, and two folders were backed up meanwhile and restored later. History lacked 44 command and status rows, and exited 0. One restore and one absent gateway were enough.
**Cause:** a doubt begins just before a disk's newest row. Rows that waited are stored later, under their own earlier times, and a lag of under a minute was neither noted nor allowed for.
**Fix:** a gateway in doubt, and a possible loss, each cover all of a controller's earlier rows.
**What failed:** at first a loss reached back only a minute, or as far as a gateway had seen rows wait. But the only disks that saw a long wait may be those that are lost, and the controller's queue is bounded by rows, not by time. No shorter reach is sound.
**Cost:** while one gateway is in doubt and another absent, every query for commands or status warns. After a plain power cut of two gateways, so does every such query that begins before their return, until that time is trimmed. Readings are not affected.
**Tests:** `Standing.ALossIsWarnedOfAtTheTimesOfRowsThatHadWaitedFor*` and `AnOldDiskDoubtsRowsThatHadWaitedForAnyTime`.
