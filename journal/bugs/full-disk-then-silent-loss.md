# What a briefly full disk dropped never came back

**Found by** the tester who checked a record, a model.

**Showed:** two disks were full for 3 s each, and later two were replaced. 338 of 1,902 readings were gone, with no warning.
It was also known that one disk's trim made every answer say "past retention", though two others had the rows.
**Cause:** a trim moved the horizon for good, repair declined all before it, and only that disk knew.
**Fix:** repair declines only what is too old, or what there is no room for. Batches that went early are listed, and the warning ends when they are back.
One disk's trim is its own gap. A gateway in doubt takes over its peers' trims. See [the design](../trusting-a-disk.md).
**Cost:** a disk that is often full fetches the same rows again.
**Tests:** `Retention.OneDisksTrimIsOnlyItsOwnGapAndIsUndoneWhenThereIsRoom`, `ANewDiskIsWholeIfOnePeerStillHasWhatAnotherDropped`.
