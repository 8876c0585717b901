# Both controllers let go of a valve as a split heals

**Found by** a tester, a model, at e561e183.

**Showed:** a valve, two gateways of five and the standby were split off, and the standby moved the valve. The primary was restarted on the other side. When the split healed, each lost the valve in turn. It got no command for up to 3.7 s, and its watchdog tripped, in 5 of 28 heals.
**Cause:** the standby gave way to the primary's higher term, which the valve's word then ended. Only the mechanism is new: 0.3.0 tripped in 3 of 11 heals.
**Fix:** the controller that the valve has obeyed [keeps its round](../fencing.md#the-valve-alone-puts-controllers-in-order), and outbids the untried term.
**Cost:** None.
**Test:** `CrossedTakeovers.TheLaterLosesNoCommandAsTheSplitHeals`.
