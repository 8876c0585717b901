# A new `max` turned past good rows into faults

Found by the tester of the operator's tools, a model, on real processes.

**How it showed.** After `max` went from 100 to 20, a confirmed command read "80 is over its max of 20".

**Cause.** History judged rows by today's limits.

**Fix.** A row is stored with the limits of its time. See [the design and its costs](../labelled-payloads.md).

**Test.** `ChangingValues.*` and `Revisions.RowsOfAnEarlierReleaseKeepTheUnitsAndLimitsThatTheyHadAtTheUpgrade`.
