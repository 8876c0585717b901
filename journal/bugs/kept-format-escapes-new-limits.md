# A command that was packed for a value's earlier name escaped the new limits

**Found** by a tester, a model. After `max` had gone from 100 to 50 and the value had been renamed, 12 of 12 commands of 90 were obeyed.

**Cause.** Such a command keeps its old meaning, whose label has no limits, so the controller checked none.

**Fix.** The controller reads it by the row that it was packed for, and holds its first value to the present limits.

**Cost.** None.

**Test.** `CommandedValve.IsSentNoValueOutsideItsLimitsThatWasPackedForAnEarlierName`.
