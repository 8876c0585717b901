# `run` takes a refused deadline after the state folder is restored

**Found by** a tester, a model.

**Showed:** `apply` refused a deadline of 2 ms. With an earlier state folder, the next `run` put it in force.
**Cause:** `apply.ungranted` has no copy outside that folder.
**Fix:** that note, and the one of an open trial, have a copy outside with a generation. The state folder keeps the generation in a file of its own, so deleting the note still forces the edit.
**Cost:** two more syncs when either note changes. On another machine, with the plant stopped, a refused row looks like any edit of a stopped plant.
**Test:** `test_a_backup_leaves_out_a_deadline_that_was_refused_since` and `RestoredState.KnowsWhatApplyHasRefused*`.
