# A resumed follower repeated commands if the clocks went back and returned

Found by a story's seeds, and left open in 0.4.0.

**How it showed.** Three or four commands came twice.

**Cause.** At a step back a follower gives out all that it holds, receipts in place of commands too. A run that resumed did not read those batches again, and took the commands' own rows for new.

**Fix.** A cursor keeps the serials of the commands that were given ahead of its time, until it has passed them.

**Cost.** A few bytes for each valve, while the clocks are behind.

**Test.** `ScannedHistory.HasACommandOnceThoughTheFollowerDiesAsTheClocksReturn`, which was a known issue.
