# History warned of forgotten fail-safe actions that it had

**Found** by the swarm, in seed 550888, and by live tests after a plain stop.

**Cause.** The note said only that something was unanswered. A busy gateway rations its answers, and any answer can be lost.

**Fix.** The note names the last action, and so does the next start's report of the loss. A gateway whose disk has that action stores no warning, since actions are stored in order. Carrying answers on commands was not built: a valve that has failed safe may get none.

**Cost.** A write for each action, within the same budget of wear. A valve that has used that up, or whose report reaches a gateway that lacks the row, still gives the warning.

**Test.** `RestartedValve.CausesNoWarningIfItLostOnlyTheAnswerToItsReport`, a built story in the place of the seed, and `FailSafeReports.NameTheLastActionOfALossSoThatAnUnansweredOneNeedsNoWarning`.
