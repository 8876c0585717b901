# History left out a fail-safe value of over 16 bytes

**Found** by a model, by reading.

**Cause.** The value did not fit the report.

**Fix.** The report has its digest, and the gateway takes the value from the lists if the digest fits.

**Cost.** The row still has no value if the valve's file differs from the lists, or the valve has been removed.

**Test.** `FailSafeLog.SendsTheDigestOfAValueThatIsTooLongForAMessage` and `FailSafeRows.TakeAValueThatWasTooLongForItsReportFromTheLists`.
