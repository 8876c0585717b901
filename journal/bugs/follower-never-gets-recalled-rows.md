# A follower never got rows that had been unreadable for a moment

Found by a tester, a model, on real processes.

**How it showed.** After reads failed for 3 s on every gateway, it lacked 121 of 1,029 readings, and said that it was complete again.

**Cause.** The batches came back at their old positions, and a follower lists only what lies beyond its last listing.

**Fix.** Each round compares the log's holdings with those of the last round. If it has gained a batch that no new segment has, the round lists the whole log.

**Cost.** A copy of the holdings for each round, which is a few runs.

**Test.** `Scan.AFollowerGetsTheRowsThatWereUnreadableForAMoment`.
