# A copy of a running store undid its reserve on XFS

**Found by** a tester, a model.

**Showed.** After `cp -a` on the same XFS, a full disk stopped the gateway's storing, and its next start.

**Cause.** The copy shared the store's blocks. The store unshared them only once after each opening.

**Fix.** Each commit looks at a few extents of the log and of the file, in turn, and a shared one starts the pass again.

**Cost.** Two `ioctl`s for each commit, on XFS alone. The pass takes 1 MiB a commit, so a disk that fills before it has ended can still stop the store.

**Test.** `SharedBlocks.AreAskedForAgainAfterACopyOfTheRunningStore`.
