# A gateway could not restart on a disk with no free inode

**Found by** a tester, a model.

**Showed.** After a clean stop, every start failed with "unable to open database file".

**Cause.** SQLite deleted `store.sqlite-shm` as it closed, and the other program took its inode.

**Fix.** The file stays. SQLite makes its contents anew at each opening.

**Cost.** One more file of 32 KiB in a stopped store.

**Test.** `FullDisk.AStoreOpensThoughEveryInodeWasTakenAfterItsClose`.
