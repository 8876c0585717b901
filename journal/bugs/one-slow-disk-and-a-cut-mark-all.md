# One slow disk and a cut wire marked every sensor

- **Found by** a tester, a model, in [the fix for two slow disks](slow-disks-leave-slow-sensor-admitted.md).
- **How it showed.** One disk of three was slow, and the controller was cut from another gateway. Every sensor stayed marked `slow_disk`, with no miss.
- **Cause.** The controller counted only the disks that it heard of. The gateways still used the third.
- **Fix.** While a listed gateway is unheard, the disks count as no slower than the longest wait that any gateway has measured.
- **Cost.** With a dead gateway and a slow disk, idle flows are marked only once some messages have waited.
- **Test.** `WiredFaults.TheDiskOfAGatewayThatIsNotHeardCountsUntilReadingsWait`.
