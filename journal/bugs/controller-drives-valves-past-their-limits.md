# `punctual controller` drove valves past their limits

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** a valve of 4 to 20 was sent 25 to 75, and a simulated sensor with a low `max` gave only faults.
**Cause:** the stand-in packed a fixed wave.
**Fix:** the wave is moved into the value's type and limits, and a command that the row refuses is not sent.
**Cost:** None.
**Test:** `StandIn.KeepsItsValuesWithinTheirLimits`.
