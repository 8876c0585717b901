# The C++ library sent values outside `min` and `max`

**Found by** a tester, a model, on the programs of 726987eb.

**Showed:** the manual's example drove a valve of 0 to 100 to 160, and from a failed sensor to NaN. All were confirmed.
**Cause:** only `PayloadFormat::command` checked the limits, and the example used `value_payload`, without `is_sound`.
**Fix:** `send` checks every payload that was packed from values, and ends it as `not_sent`. To throw would have ended programs that worked, and all their other loops with them. The example clamps its output and passes over faults. A program's own raw bytes go as they are. A second tester found two holes in the first version: `value_payload` passed for raw bytes, and the refused commands were not counted as misses, so the valve failed safe while admitted.
**Cost:** a controller that relied on the valve to clamp now loses those commands.
**Test:** `CommandedValve.IsSentNoValueOutsideItsLimits`.
