# Beside a standby, a clean restart cost a sensor 41 misses and not 11

- **Found by** a tester, a model.
- **Showed as** sensors refused as `budget_spent` after three restarts, with no miss.
- **Cause.** The standby saved the primary's charge as one number, fixed while the primary still ran.
- **Fix.** It passes on the primary's account whole, so a stop settles it. See [budgets-by-majority.md](../budgets-by-majority.md).
- **Test.** `Budgets.BesideAStandbyACleanRestartIsChargedAsAStop`.
