# `stored` could not list a read-only disk

**Found by** a tester, a model.

**Showed.** For a gateway that had stopped in good order, it exited with 3 and listed no row.

**Cause.** A reader had to make `store.sqlite-shm`.

**Fix.** That file now stays. Where it is missing, as after 0.4.0, and the folder can't be written, the reader keeps the index in its own memory.

**Cost.** Such a reader takes no locks. If another user starts the gateway meanwhile, the listing may fail its checksums.

**Tests.** `ReadOnlyDisk.IsListed` and `FullDisk.ThatIsReadOnlyIsListedWithTheCommitsOfItsLog`.
