# One real miss keeps a sensor with q = 0.999 out for 2,000 readings (open)

- **Found by** the case `long-absent-root`, on 8 seeds of 20.
- **Showed as** gas detectors that stayed marked after all gateways had been off.
- **Cause.** A reading was sent between the outage and the mark. That is a real promised miss, and leaves one of two.
- **Why no design can avoid the miss.** The reading may follow the outage by less than any mark takes.
- **Tried.** One that has no alarms and a period of 4 s or more needs a reserve of one miss. Its lease ends between any two readings, since it waits 2 s after a start.
- **What it left.** Faster sensors, and those with alarms, such as the case's own. Let one be admitted with one miss left. Its radio fails just as a reading is due, and an alarm brings a second at once. That makes three misses in a window that allows two.
  A lease under `min_period_ms` does not help: a scenario's alarm begins at a random phase, so its first reading may follow the last by less.
- **Its cost.** Such a sensor can overdraw its window by one if its program does not wait at its start.
- **Tests.** `SteadyDetector.*`, and `test_known_issue_every_flow_returns_with_gateways_that_were_long_off`, expected to fail.
- **Why it was undone.** Seed 6 of the case `late-gateway` fell from 1.000 to 0.970, with marks for a weak link. That was not traced.
  The work and its tests are in the commit "Fit a sensor's escrow and reserve to its pace", which the next one reverts.
