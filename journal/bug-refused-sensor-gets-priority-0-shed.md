# A refused sensor got one of priority 0 shed

Found by the mesh tester, a model, on a line of six devices with three channels. The only admitted flow "gave way to flows of higher priority".

**Cause.** Spare frames made promised readings late. The level rose through the spare band and three empty priorities before the spare flow had heard of it.

**Fix.** Spare readings have [a ration](bug-refused-commands-starve-valve.md), from their source on. And while they are over a tenth of a node's promised messages, lateness raises its level only far enough to stop them.

**Result.** 2 seeds of 60 are under 0.99, and 1 of 60 without the refused sensor. Before, 4 of 5 were.

**Tests.** `test_a_refused_sensor_on_a_narrow_band` and `Gate.ShedsNoPromiseWhileSpareReadingsStillCome`.
