# A sensor over its rate overdraws its window while it can't be heard (open)

- **Found by** the fault swarm. The tester of clients' records, a model, showed it live.
- **Showed as** 173 promised misses of 100.
- **Cause.** Silence is charged at `min_period_ms`.
- **Fix.** None is possible in the controller. Until the mark, it sees the same silence from a sensor that keeps its rate and from one that sends any number of readings, so it would have to mark every flow at once. The device knows its rate but has no way to say so. It already drops the excess, and a reading that it drops was still sent by its application under the promise.
- **Test.** `Budgets.KnownIssueASensorOverItsRateOverdrawsItsWindowWhileItCannotBeHeard`, expected to fail.
