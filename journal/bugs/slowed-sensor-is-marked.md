# A sensor whose period grows is marked `over_rate`

- **Found by** a tester, a model.
- **How it showed.** `apply` took stock sensors from 50 ms to 5 s. Nine edits gave 8 or 9 marks of 2 to 14 s, which told the operator to copy a file that the device reads by itself.
- **Cause.** Controllers enforce the new `min_period_ms` at once, and the device reads its file up to 1 s later.
- **Fix.** A controller keeps the former `min_period_ms` for 3 s, for its budget too, so the change looks like the end of an alarm. The device keeps its heartbeats as frequent for 6 s. Live, two sensors were slowed in each of three runs with no mark, against three marks in two runs before.
- Cost: a few heartbeats.
- **Test.** `LateStates.ASensorWhosePeriodGrowsIsNotMarked`.
