# Stores that were restored into their folders lacked rows silently

**Found by** the tester of real disks, a model.

**Showed.** Every store was replaced by its SQLite backup. History lacked the later readings, and exited 0.

**Cause.** Only a copied folder, a peer or a running controller could show that a store had gone back.

**Fix.** A gateway keeps its store's latest mark in `store.mark`, beside the disk's folder, and checks it at each start as it would a peer's. The store file's inode was weighed as the sign, but copying over a file keeps that.

**Cost.** Up to ten small writes a second, with no sync. A snapshot of the whole folder that is rolled back in place takes the mark with it, and still needs a witness.

**Tests.** `test_stores_that_are_put_back_*` in `test_history.py`.
