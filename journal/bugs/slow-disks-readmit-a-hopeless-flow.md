# While all disks stayed slow, a flow that missed every promised reading was readmitted every 9 s

**Found by** a tester, a model.

**Showed:** with syncs of 900 ms, 7 of 8 sensors broke `relapsing`. One was marked 16 times in 140 s, and missed 32 of 32 promised readings.
**Cause:** each promise ended for want of a checkpoint's answer, so its cause was `no_replica`. A mark for any fault of the gateways was taken for a change of the plant, and cleared the flow's allowance. But nothing had changed.
**Fix:** such a mark counts against the allowance like any other. A gateway that returns, new lists or another controller still clear it. The ledger still does not call it a relapse.
**Cost:** from the fourth such mark on, a flow that also misses waits four times its longest lull. The same sensors are now marked 2 to 11 times, and are back within a minute of the disks' recovery.
**Test:** `SlowCheckpoints.ExcuseOnlyThreeMarksOfASensorThatKeepsMissing`.
