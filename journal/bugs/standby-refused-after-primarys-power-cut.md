# A standby was refused a fast valve whose primary froze

**Found by** a tester, a model, on the real programs.

**Shows:** one freeze of the primary charged clean valves at 20 ms and q = 0.99 with 16 to 19 assumed misses of 20. The standby was refused them.
**Cause, and what it needs:** as for [a valve after nine crashes](crashes-bar-a-sound-valve.md). It has been fixed since.
**Test:** `LateStates.AStandbyIsPromisedAFastValveWhosePrimaryFroze`.
