# A refilled store at its limit dropped its newest rows first

**Found by** the storage tester, a model.

**Showed:** after three disks were replaced in turn, readings a minute old were on none, and older ones were kept.
**Cause:** repair appended old pages, newest first, into the open segment with live batches. Each such segment counted as new, so they went in order of writing.
**Fix:** a page of old batches is an entry and a segment of its own. Such pages take turns with live batches. See [the design](trusting-a-disk.md).
**Cost:** during a refill a live batch may wait one more sync on that disk, and there are up to twice as many segments. Segments that an earlier release mixed stay mixed until they go.
**Test:** `Retention.ARefilledDiskDropsItsOldestRowsFirst`.
**What is left:** rows go a segment at a time, and segments overlap when a batch reaches a disk late. The tester's script allows 5 s for that, where a segment spans 6 to 8 s.
On a busy machine it counted 0, 34, 0 and 247 rows in four runs, against 7,683 and 12,777 before. In the last run they were all at the oldest edge, 100 to 110 s old, the segments were in order, and the answer warned.
That late batches made the overlap is inferred, and was not traced.
