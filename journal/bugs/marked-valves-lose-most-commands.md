# An idle mesh went on shedding most commands of marked valves

**Found** by a tester, a model that wrote none of the code, at 0.3.0. After three outages of 3 s had spent four valves' budgets, their gateway shed 825 of 1,200 commands.

**Cause.** Valves that have stopped answering share a dozen commands a second. The gateway took any command in doubt for such a valve's. A shed command has no receipt, which put the next ones in doubt.

**Fix.** The controller says whether one of the valve's last seven commands, or of its last 1.3 s, has a receipt (`Handling::answers`). One receipt therefore ends the rationing. The gateway can't tell by itself, since receipts may go to another. The tester's script now loses 2 of 1,200, and none is shed.

**Cost.** A byte on the wire for each command. A marked valve on a lossy path gets all its commands too, in spare room. One that needs over 0.6% of a radio was still [held to the trickle on an idle mesh](ration-thins-fast-marked-valves.md).

**Test.** `ShedFlows.ValvesWithSpentBudgetsGetAllTheirCommandsOnAnIdleMesh`. Without the fix, 31% arrive.
