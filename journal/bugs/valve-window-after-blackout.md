# A valve promised more than its checkpoint allowed for when the gateways went

- **Found by** the tester of clients' records, a model.
- **Showed as** 28 promised misses of 20, over three blackouts with a restart of the controller in each.
- **Cause.** The mark for want of gateways looked only at commands in flight. Those that ended at once as `not_sent` were never in flight, and could not be saved.
- **Fix.** `Escrow` counts misses since the last confirmed checkpoint too. If so many links have closed that the controller may seem to have stopped, it keeps within the smaller charge for a stop. See [budgets-by-majority.md](../budgets-by-majority.md), also for the cost.
- **Test.** `Budgets.AControllerWhoseLinksCloseRisksNoMoreThanItsSuccessorCharges`, `Budgets.AnAlarmThatBeginsAsItsControllerIsCutOffStaysWithinTheCharge`.
