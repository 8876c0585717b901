# With the gateways' disks hung, marks blamed the devices

Reported by a tester, a model, whose script was lost. In the simulator, with a sync of 20 s on every disk, marks said "check its power", "look for interference", and at last "check the wired network".

**Cause.** Disks were blamed by the mean wait of readings that had got through, and none had. After 5 s the gateways left service for want of disks, which counted as their loss.

**Fix.** A reading needs two disks, so it waits at least as long as the second fastest sync, and that includes one under way. A gateway that still answers does not take the blame from the disks. `no_replica` names the gateways whose syncs hang.

**Cost.** None: only reasons change.

**Test.** `Blame.DisksThatHangAreNotBlamedOnTheDevices`.
