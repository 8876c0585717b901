# A disk of 20 to 100 ms a sync was probed ten times a second

**Found by** a tester of the fixes, a model.

**Showed:** with syncs of 80 ms and D = 120 ms, 26 to 37 readings of 53 missed behind the probes, where 7 had before. It was never released.
**Cause:** [the last fix](mended-disks-keep-slow-sensor-out.md) let such a disk use the prompt probe that is meant for a first stall.
**Fix:** only a disk that is not healthy gets that one.
**Cost:** None.
**Test:** `Replication.AnIdleDiskThatIsALittleSlow*`.
