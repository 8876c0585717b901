# A sensor that returned at an alarm's end overdrew its window in a short stall

- **Found by** the tester of the record, a model. It came with [the smaller reserve](calm-flow-waits-for-an-alarms-budget.md).
- **Showed as** 112 promised misses of 100. Two outages in an alarm left 18, the alarm's end readmitted the flow, and in the next alarm the controller stalled for 1.7 s.
- **Cause.** An alarm's end counted as a change, after which a sensor needs only the budget for its calm pace. But it mends no path. We had argued that `window` does not rest on the reserve, and forgot that a stalled controller marks nothing.
- **Fix.** An alarm's start or end wipes out relapses as before, and leaves the reserve alone.
- **Second fix.** The same tester showed that a controller's own stall counted as a gateway's return, since its count of answers rose as it woke. Only a gateway that comes while the controller listens now lowers the reserve.
  And a sensor that has returned with the smaller reserve is marked as soon as an alarm is seen, unless it has the larger by then. So it promises no alarm that 0.1.0 would not have.
- **Third fix.** An alarm that began within [a stall](K11c-late-controller-window.md) was still not seen in time. A sensor now always needs the whole reserve to return.
- **Cost.** A calm sensor with under 42 of 100 misses left stays out until they age, even when a gateway has mended its path. On seeds 1 to 20 of the case `late-gateway`, the worst share fell from 0.9999 to 0.9978.
- **Tests.** `SpentInAnAlarm.*`.
