# Mending a unit's spelling turned history's faults into good rows

Found by the tester of the connectors, a model, on real processes.

**How it showed.** Readings over their `max` became good when `degc` was changed to `degC`.

**Cause.** Only the newest revision had limits.

**Fix.** A row is stored with the limits of its time. See [the design and its costs](../labelled-payloads.md).

**Test.** `ChangingValues.*` and `Revisions.RowsOfAnEarlierReleaseKeepTheUnitsAndLimitsThatTheyHadAtTheUpgrade`.
