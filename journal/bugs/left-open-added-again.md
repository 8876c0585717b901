# What a dead primary had left open was charged again by each standby

- **Found by** the tester of clients' records, a model, as a lead.
- **Showed as** sensors marked `budget_spent` after restarts of controllers, with almost no real miss.
- **Cause.** A standby took `left_open` into its window, and then saved both.
- **Fix.** Sensors have an account for each writer, and the worst counts, so a charge that was inherited is never added to its source. See [budgets-by-majority.md](../budgets-by-majority.md), also for the cost.
- **Test.** `Budgets.WhatADeadPrimaryLeftOpenIsChargedOnce`.
