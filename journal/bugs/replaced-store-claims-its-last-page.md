# A store that was set aside still claimed rows

**Found by** the storage tester, a model. The tester of real disks found `restart-after-set-aside-claims-lost-rows`.

**Showed.** A damaged store was replaced just after a repair, and read `caught_up` 1. When the other gateway got a new disk, 2,400 acknowledged readings were gone, and history exited 0.

**Cause.** The new store kept the old one's summaries, and left it to a background pass to find them false. That pass counted entries. The blank entry that marks the log's end made a segment of one entry look whole.

**Fix.** The new store records where its entries begin, in the transaction that makes it. The log gives up every batch before that, at once or at the next start. And each read of a whole segment compares its batches with the summary, which also mends a store that 0.3.0 replaced.

**Cost.** A set difference for each segment that is read.

**Tests.** `BadDisk.AReplacedStoreClaimsNone*`, `BadDisk.ASoundEntryThatLacksItsBatchesIsDamage`.
