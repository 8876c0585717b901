# A refused edit left the valve with the long watchdog of the refused row

**Found by** a tester of the fixes, a model.

**Showed:** a valve that "stays as it was" failed safe after 30 s, and not 0.8 s. It was never released.
**Cause:** [the watchdog that goes first](longer-period-trips-a-valve.md) was not taken back when the rest of the row failed its trial.
**Fix:** it is.
**Cost:** None.
**Test:** `test_one_whose_row_is_refused_gets_its_old_watchdog_back`.
