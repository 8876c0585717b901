# Restarts of a standby that only reads overdrew a sensor's window

- **Found by** the library's tester, a model.
- **Showed as** 28 promised misses of 20.
- **Cause.** That of [standby-forgets-sensor-budget.md](standby-forgets-sensor-budget.md).
- **Fix.** The same.
- **Test.** `Budgets.AStandbyWithoutAValveSavesItsSensorsBudgets`.
