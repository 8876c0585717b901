# Two readings that were sent as a pair got a flow called `budget_spent`

Reported by a tester, a model, whose script was lost. On the bench, two readings 1 ms apart gave "its 100 allowed misses last only 5000 ms", with the whole budget left.

**Cause.** After a short gap the budget is reckoned at that gap, and 100 misses then last 0.1 s. The device's own verdict of `over_rate` comes only after four early readings.

**Fix.** If the budget would have lasted at `min_period_ms`, the cause is `over_rate`. The mark itself stays: the controller can't know that the sender will stop at two, and `window` rests on it.

**Cost.** None.

**Test.** `Marks.TwoReadingsThatAreSentAsAPairAreOverRate`.
