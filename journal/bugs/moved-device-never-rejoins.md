# A device that was moved never rejoined

**Found** by a tester, a model that wrote none of the code, at 0.3.0. The gateways heard it ask, and it had no plan 128 s later.

**Cause.** Its asks only filled gaps in the survey, so its old links stayed, and its part went to its old place.

**Fix.** It pleads and surveys, and plans avoid the links that the new survey lacks: see [the way back](../mesh-way-back.md).

**Cost.** Gateways keep that only in memory. After the planning gateway restarts, a whole plan may use an old link, and the device then takes the way back again.

**Test.** `MovedDevice.JoinsItsNewNeighbours`, with and without a restart.
