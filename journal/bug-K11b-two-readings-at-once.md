# Two unseen readings that came at once overdrew a small budget

- **Found by** the model that wrote the budget's proof, and listed as a limit.
- **Showed as** 21 promised misses of 20 on the bench: a reading is due just after a heartbeat, an alarm begins, the sensor restarts, and all are lost. A first try without
  the heartbeat showed nothing, since a time that begins with a reading has one to spare.
- **Cause.** The budget's timer and the charge for a gap allowed for one reading that follows another at once.
- **Fix, tried and not kept.** Both allowed for two, if the flow can have alarms, which marks it one `min_period_ms` sooner in a silence. That passed the bench, but swarm seeds 23
  and 26 then each left flows out for a router's verdict (`busy_relay`, `path_too_slow`).
- **Tried again,** after other changes to the mesh. The swarm's 40 seeds passed, but a flow whose news is too slow for its budget was then told that it is on trial, and no longer why it is refused
  (`Status.AFlowWhoseNewsIsTooSlowForItsBudgetFailsItsTrial`). That was not traced, and the change was dropped again.
- **Left open.** At q = 0.999 the budget is 2, so allowing for two would refuse every such flow. That is worse than an overdraft of one that takes an alarm, a restart and an outage
  within one `min_period_ms`. Each further restart within the silence can add one more.
- **Test.** `TwoAtOnce.KnownIssueOverdrawASmallBudget` and `TwoAtOnce.KnownIssueOverdrawTheSmallestBudget`, expected to fail.
