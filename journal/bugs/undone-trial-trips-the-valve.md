# A valve fails safe when its trial of a faster period is undone

**Found by** a tester of the fixes, a model.

**Showed:** in 4 trials of 4 that were stopped with Ctrl-C.
**Cause:** taking the row back lengthens the period, without giving the valve [its watchdog first](longer-period-trips-a-valve.md).
**Fix:** a row on trial keeps its old watchdog if the new one would be too short for the old row. It gets the new one when it has passed.
**Cost:** one more version of the lists. The valve's final file is written only as `apply` ends.
**Test:** `test_one_whose_trial_of_a_faster_period_is_undone_runs_on`, and its twin for a killed `apply`.
