# A calm flow pays for a restart in another flow's alarm

**Found by** the tester of old leads, a model.

**Shows:** a device loses power twice while one of its flows is in alarm. Its other flow, of 60 s with a `min_period_ms` of 50, is charged 42 misses each time, and stays `budget_spent` for 2,000 of its periods.
**Cause:** the flash has one note for all of a device's flows, and any burst erases it. So the controller must assume that each flow was bursting.
**Not built:** a note for each flow changes `BootCounter`, a released file and the reports on the air. And it takes two writes for each flow's burst, where the flash bears one a minute, so flows that burst in turn would have to be written off together all the same. The error is on the safe side.
**Test:** `Bursts.KnownIssueACalmFlowIsVouchedForInAnothersBurst`.

What was left open here is closed by [assumed-misses.md](../assumed-misses.md), which also replaced these mechanisms and their expected failures.
