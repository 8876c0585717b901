# A Modbus substitute hid a valve's fail-safe value

**Found** by a tester, a model. With the substitutes `last`, `0` and `last`, three valves that had gone to 0, 100 and off read 80, 0 and on.

**Cause.** `RegisterBank::raw_number` took the substitute for the quality `fail_safe` too, and `last` read the server's own last confirmed write.

**Fix.** A fail-safe value is shown whatever the substitute. `last` is where the valve stands, by `FlowStatus`: also another controller's command, and the row's fail-safe value once the watchdog has run out with no report. Other registers then have no value. Sparkplug reads the same `ProcessImage`.

**Cost.** None.

**Test.** `RegisterBank.ShowsWhereAValveStandsWhateverItsSubstitute`.
