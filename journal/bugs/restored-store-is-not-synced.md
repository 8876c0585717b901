# A restored gateway confirmed rows on top of a store that nobody had synced

**Found by** a tester, a model, with a power cut just after a restore.

**Cause:** a commit syncs only SQLite's log, which is of no use without the copied file.
**Fix:** a store is synced as it is opened.
**Cost:** the start after a restore waits for the copy to reach the disk.
**Test:** `CopiedStore.IsSyncedBeforeItTakesARow`.
