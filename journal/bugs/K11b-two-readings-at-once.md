# Two unseen readings that came at once overdrew a small budget

- **Found by** the model that wrote the budget's proof, and listed as a limit.
- **Showed as** 21 promised misses of 20 on the bench: a reading is due just after a heartbeat, an alarm begins, the sensor restarts, and all are lost. A first try without
  the heartbeat showed nothing, since a time that begins with a reading has one to spare.
- **Cause.** The budget's timer and the charge for a gap allowed for one reading that follows another at once.
- **Fix.** Both allow for two, if the flow can have alarms.
- **Cost.** Such a flow is marked one `min_period_ms` sooner in a silence.
- **What failed.** The same fix was dropped twice. First, swarm seeds 23 and 26 each left flows out for a router's verdict, which went with other changes to the mesh. Then
  `Status.AFlowWhoseNewsIsTooSlowForItsBudgetFailsItsTrial` failed. The rule that tells `over_rate` from `budget_spent` had its own copy of the timer, without the second reading, so it took the earlier mark for a fault of the sender's. They now share one.
- **Left open.** At q = 0.999 the budget is 2, so allowing for two would refuse every such flow. That is worse than an overdraft of one that takes an alarm, a restart and an outage
  within one `min_period_ms`. Each further restart within the silence can add one more. Both are a sensor that breaks its rate while it can't be heard ([K11a-over-rate-unheard.md](K11a-over-rate-unheard.md)).
- **Test.** `TwoAtOnce.StayWithinASmallBudget`, and `TwoAtOnce.LimitOverdrawTheSmallestBudget` and `RestartsInASilence.LimitASecondOverdrawsIt`, expected to fail.
