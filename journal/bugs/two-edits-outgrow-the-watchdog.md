# Two edits take a valve past the guard for its watchdog

**Found by** a tester of the fixes, a model.

**Showed:** a valve on another machine went from 200 to 500 and then to 1,400 ms. `apply` asked for no file, and the valve failed safe in every period.
**Cause:** [the guard](longer-period-trips-a-valve.md) compares with the watchdog in force, and not with the one that the device has.
**Fix:** valves [report their watchdog](../reported-watchdogs.md), and `apply` goes by that. One that is off during the edits is marked when it returns.
**Cost:** `apply` waits 5 s for a report before it asks for the file.
**Test:** `test_two_small_edits_do_not_outgrow_the_watchdog`.
