# A follower repeated a row whose first copy was out of reach

Found by the swarm.

**How it showed.** Three of 123 new trials of `ScannedSwarm` had a command or a change of status twice, on 0.4.0 too.

**Cause.** Whether a late row is a repeat was judged only by reading its surroundings again. In each trial, the gateway with the first copy did not answer then.

**Fix.** The rows of its group that the scan still holds count too. A copy that comes over 5 s late, or after a resumption, can still be repeated while that gateway is away.

**Cost.** None.

**Test.** `FeedTest.ALateCopyIsNotGivenThoughTheFirstIsOutOfReach`, and seeds 1801, 2801 and 4007 of `ScannedSwarm`.
