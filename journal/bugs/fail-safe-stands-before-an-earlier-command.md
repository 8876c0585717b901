# A fail-safe action stood before a command that had been obeyed earlier

**Found** by the swarm, in seed 540536.

**Cause.** After a restart the valve knows only its fence, so the order went by the times. The last receipt before the restart had been 1.39 s on its way, and its interval reached the action.

**Fix.** The row says how long before the action the valve had started. What was obeyed before that start comes first. Giving the action the serial of the next obeyed command was rejected on paper: all the missed commands between them would have stood before it.

**Cost.** Two bytes in a start's first report.

**Test.** `RestartedValve.FailsSafeAfterAllThatItObeyedBeforeThoughTheReceiptsWereSlow`, a built story in the place of the seed, and `FailSafeRows.ComeAfterAllThatTheValveObeyedBeforeItsStart`, with the seed's figures.
