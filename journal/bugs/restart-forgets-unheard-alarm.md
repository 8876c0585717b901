# A restart during a sensor's outage forgot an alarm that began in it

- **Found by** a tester, a model.
- **Showed as** 69 promised misses of 50.
- **Cause.** A checkpoint allowed for unseen readings at the last pace that was seen.
- **Fix.** Once a reading is overdue or the flow is marked, it allows for the fastest rate. So that this does not spend calm sensors' budgets, the successor lowers the charge by the serials and by the device's report. What is left is in [budgets-by-majority.md](../budgets-by-majority.md).
- **Test.** `StopInAnOutage.AnAlarmThatBeganInItIsCharged`, and the two after it for the calm cases.
