# Fourteen sends left a valve without budget

- **Found by** the library's tester, a model.
- **Showed as** 0 of 20 misses left, with no command lost or promised.
- **Cause.** That of [sends-spend-valve-budget.md](sends-spend-valve-budget.md).
- **Fix.** The same.
- **Test.** `Budgets.ControllersThatNeverPromisedAValveOweNothing`.
