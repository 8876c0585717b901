# Two slow disks left a slow sensor admitted

- **Found by** the tester of the record, a model.
- **How it showed.** Two disks of three took 400 ms a sync. Sensors with D = 200 ms and a period of 20 s stayed admitted until their next reading.
- **Cause.** Only a flow's own misses showed that the disks were too slow for it.
- **Fix.** Each pulse gives the shorter of its gateway's last two syncs, and a gateway syncs again at once after a first slow one. A flow is marked while the second fastest disk takes longer than its readings or receipts have. All flows are reviewed when the disks or wires change much, since a slow flow's next heartbeat may be 1.35 s away.
- **Not chosen.** The mean that pulses had already takes six slow syncs to pass half of their length, and one long stall raises it for many more.
- **Cost.** One field in each pulse, and one more sync after a stall.
- **Tests.** `WiredFaults.ASlowSensorIsMarkedAsSoonAsNoTwoDisksAreFastEnough` and `Replication.PulsesTellASlowDiskFromOneStall`.
