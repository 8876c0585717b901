# An overload of priority 3 got flows of priority 0 shed

Found by the second fixer of priorities, a model, on drawn chains, grids and stars with one to eight radios and narrow bands. Beside twenty heavy sensors of priority 3, a sensor of priority 0 "gave way to flows of higher priority" for up to 87% of the time.

**Cause.** A level rose for as long as anything was late, whatever its priority, and passed the empty priorities in a moment. And a device with one slow flow took its own lateness in another's crowd for a reason to shed that flow, which then stayed out for up to 16 s.

**Fix.** `Gate::ceiling`. A level from lateness stops at the top of the late messages' priority. At a device with little traffic it stops at the foot, unless the parent sheds that priority too.

| rule | own flows' mean share, 48 plants |
|---|---|
| before | 0.931 |
| nothing above the late messages, nor above a priority whose messages still come | 0.967 |
| **nothing above the late messages, and a quiet device waits for its parent** | 0.973 |
| the same, but a jammed device does not wait | 0.945 |

On 87 plants it went from 0.953 to 0.979. Waiting also for every lower priority to stop coming gave 0.982. I left that out: a relay's level can't stop commands, so lesser ones would have kept it from shedding anything.

**Valves on trial.** Refused valves with a D of 10 or 15 ms got admitted flows of their own priority shed, since their trials' commands ran out of time at the gateway and counted as promised.
Those now count a priority lower, and not at all at priority 3. On 38 plants with such flows, the others' mean share went from 0.924 to 0.971.
I first capped the gateway's level and gained nothing, having taken trials to travel a priority lower. They don't.

**Cost.** None that shows in marrowind-1000's `alarm`: 0.9956 before and after with 8 radios, and 0.9942 and 0.9975 on two seeds with 2. These are without the rule for trials.

**Left.** Seven of the 87 are still under 0.95. In those that I read, a crowd's first second or its failed tries got a flow marked `missing` or `weak_link` for some seconds. On two channels with one radio, one was out for far longer.
Beside refused flows 3 plants of 38 are under 0.95, and beside dead valves 6 of 39. Those were not traced to a cause.

Of 300 lines beside heavy flows of priority 3, 12 to 19 are under 0.96, depending on the draw. Most of the 13 bad runs that I read began with a mark of `weak_link` or `missing` in the crowd's first seconds, and most such marks were of valves.
A quarter to a half of all tries found their receiver busy or on another channel, which a hop takes for a bad link. A valve then waits up to 35 s for that warning to end.
Shedding priority 3 wherever a higher message is lost, commands included, did not help: 16 of 300 against 17.

**Tests.** `Gate.ShedsNoFlowThatRanksAboveTheLateMessages`, the two after it, and `Queues.CountALateCommandOnTrialOnlyAgainstLowerPriorities`.
`test_known_issue_priority_3_costs_a_promise_on_some_plants` is expected to fail. So is `DeadValves.test_known_issue*` in `tests/cases/test_known_seeds.py`, with one of the 3 seeds of 60 that are under 0.96 on its line.
