# A controller that stalls overdraws a small budget (a limit of the fault model)

- **Found by** a model that read the code. The tester of clients' records, a model, showed it live.
- **Showed as** 34 promised misses of 20, in a stall of 1.7 s.
- **Cause.** A reading is promised if the application was last told `admitted`, and a process that does not run tells it nothing.
- **Why no fix is possible.** Take any moment at which a flow with b misses left is admitted, and stop the process there for D and b + 1 periods. The sensor can't know, so it sends on. Those readings are promised by the last word, and
  can only be late. Nothing that was done before or after changes that, so the only rule that bears every stall admits nothing. One that bears a stall of T must refuse every flow with less than T of readings left.
- **Tried.** That rule for T = 2 s: admitted only with `notice / min_period + 2` misses left. It refuses every flow of 50 ms with q = 0.99 for good, though the promises name just such a flow, and the bench's tests that wait for one fail or never end.
  At q = 0.95 it would mark after 58 of 100 misses. It was undone. [What a return on a small reserve added](pardoned-sensor-overdraws-in-a-stall.md) is fixed.
- **Not taken.** To date the mark back to when the budget ran out. The audit would pass, but the application would have been told no sooner, and fewer of its real misses would be charged. As it is, all are, and the flow stays out until they age.
- **Test.** `Budgets.LimitAControllerThatStallsTellsItsApplicationNothing`, expected to fail.
