# Stopping `apply` in its second watch left an unproven change in force

**Since** this was written, a killed `apply` [puts the old row back](killed-trial-leaves-its-row.md), unless its machine dies too.

Known from the manual, and listed by a model.

**Cause.** The signal ended the process.

**Fix.** SIGINT, SIGTERM and SIGHUP end the watch, and each row on trial is put back. SIGKILL, or the loss of the machine, still leaves it [until `apply` is run again](apply-again-grants-untried-row.md): the gateways know nothing of trials.

**Test.** `test_lists.py`, `test_a_removal_comes_at_once*`. `test_known_issue_a_killed_trial_leaves_the_old_row` there is expected to fail.
