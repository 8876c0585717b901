# Run again, `apply` granted a row that it had left on trial

**Since** this was written, a killed `apply` [puts the old row back](killed-trial-leaves-its-row.md), unless its machine dies too.

Found by the operator's tester, a model.

**How it showed.** The gateways went away in the second watch. The next `apply` saw no difference and exited with 0, with the sensor dead. The same followed a killed `apply`.

**Cause.** Only the process knew that the row in force was on trial.

**Fix.** The old rows are synced to `apply.trial` in the state folder before the trial, and the file goes once a gateway has the result. The next `apply` takes them for the rows in force, so it [tries the new ones again](stale-trial-reverts-row.md).

**Rejected.** Using the state's newer version, which has the row put back: a killed `apply` writes none. A second process that takes the row back when the first dies: it goes with the machine or the process group.

**Left.** Until `apply` is run again, the row stays in force, and its flow is marked if it misses. Ending that needs gateways that know of trials and time them out, which was not built.

**Tests.** `test_lists.py`, `test_a_row_that_was_left_on_trial*`; `test_known_issue_a_killed_trial*` is expected to fail.
