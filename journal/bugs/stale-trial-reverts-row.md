# `apply` took back a row that had long worked

Found by a model that reviewed [the fix for killed trials](apply-again-grants-untried-row.md), which caused it.

**How it showed.** A trial was killed, and its row worked. The next `apply`, however much later and for whatever edit, put the old row in force for a whole watch.

**Cause.** `apply.trial` made the row count as not granted, and such a row is held back until its first watch is over.

**Fix.** The row stays in force and goes straight to the second watch, after time to be admitted. It goes back only if it fails there, or the watch is stopped. If the file now asks for still more, all begins from the old row, as before.

**Rejected.** Forgetting the trial at a restart, or after some time: either grants a row that nobody has watched.

**Cost.** A row that does fail stays in force for up to two watches longer.

**Test.** `test_lists.py`, `test_a_row_that_was_left_on_trial_is_not_taken_back*`.
