# SQLite's mapped index, on a disk that fails

SQLite keeps the index of its write-ahead log in `store.sqlite-shm`, mapped into memory. [A full or dead disk answered a page fault there with SIGBUS](bugs/full-disk-kills-gateway-with-sigbus.md). Only the last option was built.

| option | verdict |
|---|---|
| `locking_mode = EXCLUSIVE`, or the VFS `unix-excl`, which keep the index on the heap | Dropped. No other process could read a running store: not `stored`, `apply`, the rehearsal of `restart`, or an operator's `sqlite3`. Each would need the gateway's help, and `stored` is for when that fails |
| The index in `/dev/shm` | Dropped. Any other SQLite, such as that of 0.4.0 during a `restart`, would make a second index of the same log, and a writer among them would destroy the store. SQLite follows no link there |
| On a fault, go on in a private copy of the page | Dropped. Other readers would see half an index |
| **Take the faults early, with `madvise`, and let a late one wait** | **Kept.** Every process still shares one index, by SQLite's own rules |

SQLite changes the index only under an exclusive lock. Before it gets one, `MADV_POPULATE_WRITE` makes the pages writable, or fails with an error, and the transaction then fails as on any full disk.
A writeback can still come between that and the change. The signal's handler then sleeps, and the access is tried again. That is a disk that hangs, which a gateway already survives, and it goes on by itself when there is room.

Linux has that advice since 5.14. On an older kernel, only the handler works.
