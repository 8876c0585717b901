# A few seconds of full disks deleted acknowledged rows

**Found by** the check from outside, in live seeds 9109 and 9403.

**Showed.** Another program filled most disks for 4 to 6 s. 1,566 and 1,285 readings under two minutes old were then on no disk.

**Cause.** A store held at most 1 MiB ahead, and trimmed once half of that was used.

**Fix.** A store reserves an hour of the plant's rows. Once half of that is gone, its rows are copied to gateways that have room. A store that is set aside frees its reserve, which the fix's tester, a model, found that it kept. [The options](../ages-and-reserves.md) are in the journal.

**Cost.** Up to 1 GiB of disk is taken before it is needed. If fewer than two disks have room for longer than the reserve lasts, the oldest rows still go, so that the plant runs on.

**Tests.** `FullDisk.CostsNoRowOfAnHour*`, `FullDisk.AReserveLeaves*`, `Retention.DisksThatRunOutOfRoom*`.
