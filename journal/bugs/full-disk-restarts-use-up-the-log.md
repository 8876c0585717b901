# Restarts on a full disk gave away the write-ahead log

**Found by** the storage tester, a model.

**Showed:** beside a program that took all free room, the log halved at each restart, until syncs failed.
**Cause:** the log's blocks were freed and taken again, at each close and each opening.
**Fix:** they are never freed. The log has a second name while SQLite deletes it, and gets its own back with a blank header.
If SQLite's 32 KiB of shared memory do not fit at the opening, 64 KiB are cut off that log.
**Not taken:** `SQLITE_FCNTL_PERSIST_WAL` leaves valid frames, which would be played into a backup that is put beside them.
**Cost:** one more sync at a close. On a file system without hard links no room is kept.
**Test:** `SqliteDisk.AClosedStoreKeepsItsLogsOwnBlocksAndNothingInThem`.
