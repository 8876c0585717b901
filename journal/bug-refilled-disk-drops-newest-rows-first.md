# A refilled store at its limit dropped its newest rows first

**Found by** the storage tester, a model.

**Showed:** after three disks were replaced in turn, readings a minute old were on none, and older ones were kept.
**Cause:** repair appended old pages, newest first, into the open segment with live batches. Each such segment counted as new, so they went in order of writing.
**Fix:** a page of old batches is an entry and a segment of its own. Such pages take turns with live batches. See [the design](trusting-a-disk.md).
**Cost:** during a refill a live batch may wait one more sync on that disk, and there are up to twice as many segments. Segments that an earlier release mixed stay mixed until they go.
**Test:** `Retention.ARefilledDiskDropsItsOldestRowsFirst`.
