# Lesser valves with tiny budgets get a vital valve marked (open)

- **Found by** the tester of the last fixes, a model.
- **Showed as** a promised share of 0 to 0.47 for a valve of priority 0, in four simulated runs beside ten valves of priority 3 at 100 ms and q = 0.9985. **0.4.0 has 1.00**, since it starves those ten. With q = 0.999 and D = 120 ms, one live run gave the sensors 0.11, against 0.82.
- **Cause,** by the tester's guess. [Lent appointments](../idle-appointments.md) bring those valves answers, so they start ordinary trials, whose commands go by their bounds and past the lots.
- **What failed.** [Two filters](hopeless-valves-got-endless-trials.md) on the trials for lack of answers each moved the harm to a neighbouring case.
- **Why lending stays.** Without it an ordinary marked valve gets no command for minutes. This bug takes several fast valves that can hardly be admitted, and its victims are marked, not silent.
- **What a fix needs.** No trial's air for a flow whose row rules admission out, and trials that yield to a higher priority.
- **Test.** `KnownIssueLesserOnesWithTinyBudgetsTakeTrialsThatGetAVitalOneMarked`.
