# Mended disks kept a slow sensor out

- **Found by** a tester, a model, in [the fix for two slow disks](slow-disks-leave-slow-sensor-admitted.md).
- **How it showed.** Syncs had taken between D and 100 ms. In a quiet plant, the flow stayed marked after that had ended.
- **Cause.** Only a disk that took over 100 ms was probed, so pulses repeated the old time until the next write.
- **Fix.** A gateway tells only a time over 20 ms, and probes its disk every second for as long as it tells one.
- **Cost.** One sync a second on an idle disk that is so slow.
- **Test.** `Replication.PulsesTellThatAnIdleDiskIsNoLongerALittleSlow`.
