# Real misses were refunded to a sensor that kept an older, shorter period

- **Found by** a tester, a model.
- **Showed as** 156 promised misses of 100, after `apply` had lengthened `period_ms`.
- **Cause.** A report says that readings kept the device's period, and the controller took that to be the directory's.
- **Fix.** The refund is by the pace that the readings had before the gap, if that is faster. If the gap holds more readings than fit that pace, nothing is refunded. That covers a device that sends at its old period only while it can't be heard, which had 97 of 100 left after 40 misses.
- **Left open.** The report does not name the period, which would take a new version of the air. So a device that then pauses until its count fits, or restarts, is still refunded too much.
- **A wrong test.** The first expected failure looked at the budget before the gap was counted, so it would have failed whatever the refund.
- **Test.** `Budgets.ASensorThatKeepsAnOlderAndShorterPeriodIsNotRefundedItsMisses`, `OlderPeriod.ThatShowsOnlyInAnOutageIsNotRefunded`, and `OlderPeriod.KnownIssueIsRefundedIfTheSensorThenSendsNothingForAsManyPeriods` and `OneSensor.KnownIssueWithAnOlderPeriodIsRefundedIfItRestartsInTheOutage`, expected to fail.

What was left open here is closed by [assumed-misses.md](../assumed-misses.md), which also replaced these mechanisms and their expected failures.
