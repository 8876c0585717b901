# A marked valve got no command for minutes, in an idle mesh

- **Found by** the mesh's tester, a model.
- **Showed as** 0 of 400 commands, and seven minutes in fail-safe, for a valve whose budget was spent.
- **Cause.** Its commands were spare, and could use only windows that touch no appointment. Empty appointments for an alarm left none.
- **Fix.** Such commands borrow appointments' time while passing readings can spare it: see [the decision](../idle-appointments.md).
- **Cost.** A fast marked valve brings a few marks to its neighbours. Where readings have no time to spare, the valve still gets little or nothing.
- **Test.** `StarvedValves.OneThatHasSpentItsBudgetGetsItsCommandsInAnIdleMesh` and `Lending.*`. `OnlyACommandWhoseBoundFitsMayPreempt` asserted the starvation in an empty mesh. It now asserts the same beside a reading that needs the appointments, and the opposite without it.
