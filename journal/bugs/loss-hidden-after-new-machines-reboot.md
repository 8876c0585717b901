# A loss went unreported if the new machines first ran with slow clocks

**Found by** the storage tester, a model.

**Showed.** Two replacements started a day behind, and were restarted with the right time. A query for today lacked 800 readings and exited 0.

**Cause.** A gone store's span ended at its replacement's time of day. Only that gateway followed a correction, and only until its next restart.

**Fix.** `GoneDates` moves the end in three cases. Any gateway that saw the store open follows a step of the clocks. One that has rows from what seems the future notes that on its disk, and moves the end if the clocks leap there, across restarts too. One that was off moves it to its own start, if it stored rows after the supposed end.

Widening every query backwards by the largest step was weighed. After one boot in 1970, each loss would then warn of the present for good.

**Cost.** A warning may cover the time until the last restart too. If the survivor was off for longer than the clocks were behind, and returns only after they are set right, nothing shows the error.

**Tests.** `SlowNewMachines.*`.
