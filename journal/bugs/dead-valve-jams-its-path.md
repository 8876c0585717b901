# Commands for a dead valve jammed the flows on its way

Found by the mesh tester, a model. A leaf with eight valves of priority 3 lost power, and the flows of priority 0 at the device before it fell to shares of 0.1 to 0.67.

**Cause.** A command that could not arrive was tried and handed back until its D was over, ahead of every reading. A silent valve's commands were not even spare.

**Fix.** Each failed try of a lesser command is paid from [the ration](refused-commands-starve-valve.md), and it is dropped when that is spent. A silent valve's commands are spare, whatever its priority.

**Result.** 8 seeds of 60 are under 0.99, and 5 of 60 without the dead valves.

**Tests.** `test_valves_that_have_lost_power` and `Ration.EndsTheTriesOfACommandThatCannotArrive`.
