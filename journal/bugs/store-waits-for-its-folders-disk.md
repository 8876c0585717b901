# A store waited for the disk of its gateway's folder

- **Found by** the stress tester, a model: with stores on tmpfs, readings stopped for up to 1.2 s while the host's disk was slow.
- **Cause.** The store's writing thread also wrote `store.mark`, before it answered. With `--disk`, that file is on another disk.
- **Fix.** A third thread writes the latest mark. The mark is only a lower bound, so it may lag.
- **Left.** The gateway's loop still reads a few small files of its folder each second. They come from the kernel's cache, and no test makes those reads hang.
- **Test.** `SqliteDisk.TheThreadedStoreDoesNotWaitForTheDiskOfItsWitnessFile`.
