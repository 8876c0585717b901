# A returning primary turned its standby's `good` readings into `degraded` ones

Found by a tester, a model, on real processes.

**How it showed.** 190 readings changed their quality once the primary was back, if the standby had been restarted meanwhile.

**Cause.** The primary stores its mark with its true date. Only the same standby, with an unbroken admission, could answer it.

**Fix.** Once a keeper has gone and its promises have ended, its successor writes `admitted` again. The first try spared the row if the keeper's links had closed, but the tester's cut resets them. So a late mark covers about a second at most.

**Cost.** One more row for each admitted sensor at a takeover. `AStandbyWritesTheMarksOfItsDeadPrimaryBesideAControllerOfOtherFlows` now expects it. Hiding that row from readers was rejected: a follower would lack it when the late mark comes.

**Test.** `HistoryTest.TheLateMarkOfAReturningPrimaryDoesNotCoverTheTimeOfAStandbyThatHasGoneSince`.
