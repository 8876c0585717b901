# One damaged page stopped all repair on a crowded disk

**Found by** a tester, a model, in [the new account of size](../size-account.md).

**Showed.** A gateway with a zeroed page in rows that were not packed yet had fetched nothing 61 s after its start.

**Cause.** The packer tries a segment that it can't read for 17 minutes, and on a crowded disk repair waits for the packer.

**Fix.** A segment of which a read finds only a part is damaged, on a disk whose reads work. It counts at its present size, and nothing waits for it.

**Cost.** Until a query or the scrubber has read that segment, repair still waits. After a start the scrubber reads the newest at once.

**Test.** `FullDisk.RepairDoesNotWaitForASegmentThatDamageKeepsFromBeingPacked`.
