# A valve fails safe when its trial of a faster period is undone

**Found by** a tester of the fixes, a model.

**Showed:** in 4 trials of 4 that were stopped with Ctrl-C.
**Cause:** taking the row back lengthens the period, without giving the valve [its watchdog first](longer-period-trips-a-valve.md).
**Fix:** none yet. The valve should keep its old watchdog during the trial.
**Cost:** None.
**Test:** `test_known_issue_one_whose_trial_of_a_faster_period_is_undone_runs_on`.
