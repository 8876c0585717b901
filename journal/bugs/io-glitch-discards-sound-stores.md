# A moment of I/O errors made gateways throw sound stores away

Found by the operator's tester, a model.

**How it showed.** For 0.3 s, reads, writes and syncs failed on storage that three gateways shared. Each moved its sound store to `damaged-1/`. History lacked every earlier row, and the log said to delete the only copies.

**Cause.** SQLite reports a read's EIO as `SQLITE_CORRUPT`, and the first such error that stood in a write's way condemned the store.

**Fix.** Each of SQLite's files remembers its last errno, which tells a failed read from bad bytes. Failed reads count as damage only once they have stood in the way for 10 s, on a disk that took a synced write at each try. A start waits likewise, and fails if the disk takes no writes. The log now says to keep the old store until `history` gives no warning.

`sqlite3_system_errno` was the first guess, but SQLite sets it only for errors that it reports as I/O errors.

**Cost.** With a bad sector in its way, a gateway uses its peers' disks for 10 s longer, or starts 10 s later.

**Tests.** `FailingReads.*`.
