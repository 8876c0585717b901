# An old trial brought back a valve's old limit and fail-safe value

**Found by** a tester, a model, on the real programs.

**Showed.** `apply` was killed in a trial, and the row was later edited with the plant stopped. The next refusal put the whole row from before the trial in force.

**Cause.** `apply.trial` counted whenever the row in force was harder than the one in the note.

**Fix.** The note also has the row that was tried, and counts only while just that row is in force. A start of the plant deletes the note, since a tester found that it still counted if that row was forced afterwards.

**Cost.** The note has version 2, and one of 0.3.0 is ignored.

**Test.** `test_an_old_trial_undoes_no_later_edit`.
