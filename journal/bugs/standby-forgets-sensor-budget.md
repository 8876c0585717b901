# A standby without a valve never saved its sensors' budgets

- **Found by** the tester of clients' records, a model.
- **Showed as** 156 promised misses of 100, across a restart of the standby.
- **Cause.** Only a primary, or a standby in charge of a valve, wrote sensors' checkpoints, since a gateway keeps one for each flow. Every standby promises.
- **Fix.** Every controller that promises a sensor saves its own account, and carries the others'. A standby that is alone also writes the history of status. A restarted primary now inherits a standby's misses, if those are worse. See [budgets-by-majority.md](../budgets-by-majority.md), also for the cost.
- **Test.** `Budgets.AStandbyWithoutAValveSavesItsSensorsBudgets`, `Budgets.AStandbyThatIsAloneWritesTheHistoryOfStatus`.
