# Confirmed `punctual send`s spent a valve's budget

- **Found by** the tester of clients' records, a model.
- **Showed as** a valve refused as `budget_spent` after 14 sends, with no miss.
- **Cause.** Each controller in charge left a charge in case it was cut off and then admitted the valve. Gateways waived it only for the last 8 that they had seen stop.
- **Fix.** An admission is written ahead, so a controller that has not asked for one owes nothing. `send` closes a valve that it has admitted, and `finish` waits for the last checkpoints. See [budgets-by-majority.md](../budgets-by-majority.md), also for the cost.
- **Test.** `Budgets.ControllersThatNeverPromisedAValveOweNothing`.
