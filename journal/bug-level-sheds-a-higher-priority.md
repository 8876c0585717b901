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

**Left.** Seven of the 87 are still under 0.95. In those that I read, a crowd's first second or its failed tries got a flow marked `missing` or `weak_link` for some seconds. On two channels with one radio, one was out for far longer.

**Tests.** `Gate.ShedsNoFlowThatRanksAboveTheLateMessages` and `Gate.ALoneFlowThatIsLateStaysWhileItsParentShedsOnlyLowerOnes`.
