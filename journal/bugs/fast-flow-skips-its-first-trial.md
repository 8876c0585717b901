# A fast flow was admitted before its trial's time was up

- **Found by** a model that read the changes to the manual. The [fix for relapses](fast-flow-skips-its-relapse-wait.md) had left the first trial and the one after a mark alone, and a sentence in docs/promises.md had been added to excuse them.
- **Showed as** a sensor at 20 ms with q = 0.9 that was admitted after 0.8 s, where the manual says 4 s.
- **Cause.** Unless the flow had relapsed, its trial ended once it had 4 / (1 - q) messages on time.
- **Fix.** No trial ends before the ledger's time for it. The sentence is gone.
- **Cost.** A flow whose period is under (1 - q) seconds is admitted up to 4 s later at first, and up to 1 s later after a failed test.
- **Test.** `Readmission.TheFirstTrialOfAFastSensorTakesItsFourSeconds`.
