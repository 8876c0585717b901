# In a deployed plant, `apply` never granted a shorter deadline

Found by the operator's tester, a model.

**How it showed.** Each try silenced the sensor, which had no new file yet, and was taken back.

**Cause, fix, cost and test.** As for [`propose`](propose-silences-sensor.md). The flow now goes on under the new deadline before its file is copied.
