# Two edits take a valve past the guard for its watchdog

**Found by** a tester of the fixes, a model.

**Showed:** a valve on another machine went from 200 to 500 and then to 1,400 ms. `apply` asked for no file, and the valve failed safe in every period.
**Cause:** [the guard](longer-period-trips-a-valve.md) compares with the watchdog in force, and not with the one that the device has.
**Fix:** none yet. A valve should report its watchdog, which would also let the controller mark one with an old file.
**Cost:** None.
**Test:** `test_known_issue_two_small_edits_outgrow_the_watchdog_unnoticed`.
