# `run` takes a refused deadline after the state folder is restored

**Found by** a tester, a model.

**Showed:** `apply` refused a deadline of 2 ms. With an earlier state folder, the next `run` put it in force.
**Cause:** `apply.ungranted` has no copy outside that folder.
**Fix:** none yet.
**Cost:** none, since nothing was changed.
**Test:** `test_known_issue_a_backup_leaves_out_a_deadline_that_was_refused_since`.
