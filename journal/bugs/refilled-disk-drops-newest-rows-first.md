# A refilled store at its limit dropped its newest rows first

**Found by** the storage tester, a model.

**Showed:** after three disks were replaced in turn, readings a minute old were on none, and older ones were kept.
**Cause:** repair appended old pages, newest first, into the open segment with live batches. Each such segment counted as new, so they went in order of writing.
**Fix:** a page of old batches is an entry and a segment of its own. Such pages take turns with live batches. See [the design](../trusting-a-disk.md).
**Cost:** during a refill a live batch may wait one more sync on that disk, and there are up to twice as many segments. Segments that an earlier release mixed stay mixed until they go.
**Test:** `Retention.ARefilledDiskDropsItsOldestRowsFirst`.
**The tester's script** still counts some hundred rows in about half of its runs on a busy machine, against 7,683 and 12,777 before. We guessed that late batches made segments overlap, and that was wrong.
`history` reads one flow after another, and the gateways go on trimming. In each of 4 such runs of 10, the flows that were read first began at one time, and all others exactly one segment later (6 to 9 s, where the script allows 5).
The script takes the oldest row of any flow for what is kept. In the other 6 runs, no missing row was more than 0.5 s younger than one that was kept, which is how far readings overtake each other. The answers warned of the retention.
**Traced again** at 2101d58, where it counted 40 rows. In three runs with 12 answers each, 5 answers counted 799 rows. Before the last refill, each of those rows was on all three disks. Each was in the oldest segment,
and in a flow that was read after that segment's trim. The next answer lacked that segment for every flow, and counted none. A query from the time of the newest such row exited 1, and named the retention.
With the devices stopped, history was exactly what the three disks had, and on each disk no missing row was more than 0.04 s younger than the oldest that was kept.
