# A sensor that returned at an alarm's end overdrew its window in a short stall

- **Found by** the tester of the record, a model. It came with [the smaller reserve](bug-calm-flow-waits-for-an-alarms-budget.md).
- **Showed as** 112 promised misses of 100. Two outages in an alarm left 18, the alarm's end readmitted the flow, and in the next alarm the controller stalled for 1.7 s.
- **Cause.** An alarm's end counted as a change, after which a sensor needs only the budget for its calm pace. But it mends no path. We had argued that `window` does not rest on the reserve, and forgot that a stalled controller marks nothing.
- **Fix.** An alarm's start or end wipes out relapses as before, and leaves the reserve alone.
- **Left open.** After a gateway's return or a change of the plant the reserve is still the smaller, or a sound flow would stay out for minutes. An alarm and [a stall](bug-K11c-late-controller-window.md) together can then overdraw it.
- **Test.** `SpentInAnAlarm.ASensorWaitsForTheBudgetOfItsNextAlarm`, and `SpentInAnAlarm.KnownIssue*` for what is left.
