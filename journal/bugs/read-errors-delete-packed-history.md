# A moment of read errors deleted most of history

**Found by** a tester, a model.

**Showed.** Reads failed for 2 s on three gateways that held half of their limit. 3,812 of 5,454 acknowledged readings were then on no disk. Where peers mended the disk instead, its file grew to five times its limit.

**Cause.** A read set a segment's size to what it had returned: nothing while reads failed, and the unpacked entries afterwards.

**Fix.** Only the store changes a size, and [a size in doubt deletes nothing](../size-account.md). A segment that damage has emptied goes first, once its batches are back. Sizes that 0.4.0 left wrong are measured at the next start.

**Cost.** While its reads fail, a store can't pack, and may pass its limit by what arrives meanwhile.

**Tests.** `RealStores.KeepEveryRowWithinTheLimitsAndKeepToThem` and `PackedStore.OpensWithTheSizesThatItsFileHolds`.
