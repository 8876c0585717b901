# Editing a flow changed the quality of its past rows

Found by the tester of users' files, a model, on real processes.

**How it showed.** A lower `max` made all of one sensor's rows faults, and a respelt unit made another's faults good.

**Cause.** The newest revision's rows had today's limits, and older ones none.

**Fix.** A row is stored with the limits of its time. See [the design and its costs](../labelled-payloads.md).

**Test.** `ChangingValues.*` and `Revisions.RowsOfAnEarlierReleaseKeepTheUnitsAndLimitsThatTheyHadAtTheUpgrade`.
