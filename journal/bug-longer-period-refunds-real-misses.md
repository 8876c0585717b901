# Real misses were refunded to a sensor that kept an older, shorter period

- **Found by** a tester, a model.
- **Showed as** 156 promised misses of 100, after `apply` had lengthened `period_ms`.
- **Cause.** A report says that readings kept the device's period, and the controller took that to be the directory's.
- **Fix.** The refund is by the pace that the readings had before the gap, if that is faster. The report still does not name the period, which would take bytes on the air. So a device with an old file that usually sends at the new period, and at its old one only while it can't be heard, is still refunded too much.
- **Test.** `Budgets.ASensorThatKeepsAnOlderAndShorterPeriodIsNotRefundedItsMisses`.
