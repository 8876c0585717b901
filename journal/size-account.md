# The account of a log's size

Packing gave a segment two sizes, and four places wrote the one that retention went by. [Failed reads](bugs/read-errors-delete-packed-history.md) and [refills](bugs/refill-drops-rows-that-fit.md) then deleted rows that fitted.

| option | verdict |
|---|---|
| Go by the file's used pages | Not built. It is exact and free, but includes notes, slack and damaged pages that no trim frees, so an upgrade would delete rows. It serves as a check: notes that claim more are measured again |
| Measure every segment at each start | Not built. A full store has 240,000, each on a page of its own |
| Guess a third for what is not packed yet | Not built. Ratios range from 2 to 8, and a wrong guess deletes rows |
| **One account in three parts: sure, still to be packed, and emptied by damage** | **Kept.** `SegmentIndex` owns it. A size is what was written, until the store says what it has made of it |

Only the sure part can cost a row its place. The whole decides when repair must wait: at 1/64 over the limit, or at once on a crowded disk. A batch is declined for size only when nothing awaits packing, and only if this disk has itself trimmed that far.

## What the property test found

It runs the real gateway logic on real SQLite stores, without their threads, so each seed repeats.

- Our first version let the packer give a segment up at its first failed read, since the file did hold those bytes. Four of six seeds then lost up to half of their rows: peers refilled the disk while its reads failed, and none of that could be packed. Such a segment now stays in doubt, and is tried again for 17 minutes.
- Emptied segments first went only when all damage was mended, so the file reached twice its limit. Each now goes as soon as its own batches are back.
- [A trimmed pack at the log's end](bugs/trimmed-last-pack-stays.md) stayed for good.
- A leap beyond the largest gain first went into the repaired rows' births. After two such leaps, rows whose age the sender could not tell were all born at once, and one seed in 60 trimmed them out of order. Births now stay as they were, and the age clock goes back.
