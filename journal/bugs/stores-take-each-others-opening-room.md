# Gateways that shared a full disk took each other's room to open with

**Found by** a developer, a model, when `test_full_disk.py` failed now and then with "disk I/O error". I suspected my own new read of the store before it is opened.
It was not that: 8 of 60 starts failed with it, and 9 of 60 without.

**Cause.** SQLite needs 32 KiB of shared memory at each opening. A store that finds none cuts some off its empty log, but only while the disk is full.
If another had just done so, it gave up although there was room. And a store that was open grew its log back into whatever another had freed.

**Fix.** Opening is tried four times. A log does not grow into the disk's last 256 KiB.

| three gateways on one full disk | failed starts |
|---|---|
| after an orderly stop, before | 8 of 60 |
| the same, with four tries | 0 of 300 |
| after a kill, with four tries | 4 of 22 |
| the same, with both changes | 1 of 66 |

**After a kill** the log holds commits, so none of it could be given up. SQLite empties its shared memory before it makes it anew, and whatever wrote
in between could take those blocks. Cutting the log's unused end would need our own reader of SQLite's log. But SQLite needs no shared memory under an exclusive lock,
so the store is opened that way once and closed, which leaves a log that holds nothing.

**Tests.** `ALogLeavesTheLastBlocksForAnotherStoreToOpenWith` and `AStoreOpensAfterACrashThoughItsSharedMemoryWasTaken`, in `tests/store/bad_disk_test.cpp`. The four tries
are covered only by `test_full_disk.py`, which meets that race in about one run of seven.
