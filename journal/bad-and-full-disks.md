# Damaged stores, full disks and wrong dates

## Damage

Two zeroed pages in the middle of a store stopped it for good. The trim shared the append's transaction, met the pages, and was tried again with every later write.

| Option | Built | What it costs |
|---|---|---|
| Copy what is readable into a new file | no | The disk is away for as long as 16 GiB take to copy, and needs twice the room. Like gateways reach their damage at the same time, which would leave no two disks |
| Set the store aside at any damage | no | Two pages cost all the history of that disk, and two such disks may cost rows for good |
| Give the trim a savepoint | no | SQLite refuses further writes in a transaction that has met damage |
| **Write again without the index, then without the trim. Set the store aside only if that fails too** | yes | The rows around the damage stay in the file, and `VACUUM INTO` fails on it |

Damage that only retention finds is of no use to repair, since the rows are then due to go. So a pass in the background reads everything. The reader steps over bad pages by
doubling and halving, and two zeroed pages cost at most 6 batches of a few kB each, not the rest of their segment.

Four things turned up on the way. Leaving out the index and the trim together let one bad page of the index stop every trim. What was found damaged was forgotten at a restart, so the warning went before the rows were back. A copy that a gateway held as a
stand-in was never offered to it again, so it now asks. And a read by flow could not notice entries that were simply absent, as in a replaced store.

## A full disk

With a write-ahead log, a delete needs room in that log, and the log is used again only after a checkpoint, which needs room in the database. Once both have met a full disk,
nothing can be committed.

| Option | Built | Why not, or result |
|---|---|---|
| A file of ballast, deleted when a write fails | no | Whatever is filling the disk takes that room too |
| A default of some share of the disk | no | Says nothing of what else is on it, now or later |
| Trim whenever free space is under a limit | no | Another program's files would wipe the history, and free nothing, since the file does not shrink |
| **Allot the blocks of both files before each commit, and stop growing when room is short** | yes | On 24 MiB that another file fills to the last block, 1,000 of 1,000 writes succeed, before and after a restart |

The first version allotted the log at the first write. Between opening and that write the test's filler took the room, and no write succeeded. It is now allotted on opening.

Keeping the log's file over a clean stop would have held its room for nothing. But a backup that is then copied in would have the old log played into it. A separate file holds the room.

## Dates in the future

A start with every clock 30 days ahead records a possible loss that ends in 30 days. Cutting it off at the present is wrong whenever it is the present that is wrong: one boot in
1970 would forget a true loss. No gateway can tell the two apart. So the loss stays, and each gateway notes which of its times it has since lived through, and excuses only those.

The first version excused too much. Rows dated ahead gave every later power cut the same span as the first, which was excused by then. Each now records its own as well.

The same boot could do worse. A second one aged rows by the first one's dates, and wiped the real history. In a log at its size limit, rows of the present were the "oldest",
and went first.

## Slow disks

With every sync at 25 ms, `marrowind-1000` in its alarm kept a share of 0.49. Replication has no syncs in series. From sealing a batch to the second disk's answer took 38 ms at the median and
50 at p99: the rest of the sync under way, and one more. The loss is in the mesh, which holds readings to fill frames as if the disks took 5 ms.

| Taken from a reading's slack before holding, ms | Share | Late at handover |
|---|---|---|
| 0 | 0.493 | 77,719 |
| 25 | 0.908 | 13,312 |
| 35 | 0.993 | 704 |
| 45 | 0.995 | 226 |

One run each, with a changed constant. The mesh needs one figure from each gateway: about twice a sync.
