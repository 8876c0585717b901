# A full or dead disk killed a gateway with SIGBUS

**Found by** a tester, a model, in three ways: a full Btrfs, an XFS that shut down, and every start on a full ext4 with blocks of 1 KiB.

**Showed.** The gateway ended with signal 7, and logged nothing.

**Cause.** SQLite maps `store.sqlite-shm` from the store's own disk, which could not back a page of it.

**Fix.** [The faults are taken early, as errors, and a late one waits.](../mapped-index.md)

**Cost.** Two or three quick system calls for each commit. The process has a handler for SIGBUS, which passes on every other.

**Tests.** `FullDisk.ThatCannotBackTheMappedIndexFailsAWriteWithAnError`, `ThatFailsAPageOfTheMappedIndexInUse*` and `BadDisk.AnyOtherBusErrorStillEndsTheProgram`.
