#pragma once

struct sqlite3_file;

// SQLite maps the index of its write-ahead log into memory, from the file `-shm` on the store's own disk. Where a full
// or failed disk can't back a page of it, the kernel sends SIGBUS. See journal/mapped-index.md.
namespace punctual::sql {

/// From now on, a transaction that the disk can't back fails with an ordinary error. If the disk fails in the middle
/// of one, its thread waits, as for a disk that hangs. The index's file is never deleted, so that it keeps its inode.
void guard_mapped_index(sqlite3_file& database);

}  // namespace punctual::sql
