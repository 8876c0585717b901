# A repeater that a mark asks for can go unused (open)

**Found** by a tester, a model, at 726987eb. Devices at 55 m were marked with the advice to add a repeater, and `apply` added one halfway to each. In the third minute, four devices of nine were still on their direct links, and marked. A restart of the plant cured it in three runs of three. Restarting only the devices helped too, in one run.

**Cause.** From `links` and from reading: the newcomer's survey mostly misses a device that has a plan. That device surveys again only if it gets nothing through (`Member::lost_since`), so a link that half works hides the new one. This is what remains of [the bug of devices that are cut off](new-repeater-brings-nobody-back.md).

**Fix.** None yet.

**Cost:** none.

**Test.** `Rejoining.KnownIssueDevicesOnPoorLinksLeaveNewRepeatersUnused`, in which two devices of four stay marked at 1.04 diagonal steps. At 1.07 and 1.1, one does, and the swarm's rule `not_readmitted` fails too. At 1 the direct link suffices, and at 1.13 all four move.
