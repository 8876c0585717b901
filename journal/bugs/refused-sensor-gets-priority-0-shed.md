# A refused sensor got one of priority 0 shed

Found by the mesh tester, a model, on a line of six devices with three channels. The only admitted flow "gave way to flows of higher priority".

**Cause.** Spare frames made promised readings late. The level rose through the spare band and three empty priorities before the spare flow had heard of it.

**Fix.** Spare readings have [a ration](refused-commands-starve-valve.md), from their source on. And while they are over a tenth of a node's promised messages, lateness raises its level only far enough to stop them.

**Result.** 2 seeds of 60 are under 0.99, and 1 of 60 without the refused sensor. Before, 4 of 5 were.

Live, none of 12 plants shed the sensor. A third of the script's runs end with "a run failed": it draws the same port for two of its three plants, and the second says so and exits.

**Tests.** `test_a_refused_sensor_on_a_narrow_band` and `Gate.ShedsNoPromiseWhileSpareReadingsStillCome`.
