# A flow that came back on the list had a new budget

- **Found by** the tester of clients' records, a model.
- **Showed as** 37 promised misses of 20, when `apply` removed a valve, the controller was restarted, and `apply` brought the valve back.
- **Cause.** Gateways give their checkpoints when a controller connects, and it dropped those of flows that were not listed then. It dropped a loss of checkpoints for them too.
- **Fix.** It keeps both, and gives them to the flow when that is listed.
- **Cost.** The memory of a checkpoint for each flow that has been removed.
- **Test.** `Budgets.OutlastARestartWhileTheirFlowsAreOffTheList`, `LostCheckpoints.SpendTheBudgetOfAFlowThatIsListedOnlyAfterTheControllersStart`.
