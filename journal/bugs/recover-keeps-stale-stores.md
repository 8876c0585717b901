# `provision --recover` took the stores of an earlier run for whole

- **Found by** a tester, a model.
- **Showed as** history without the rows from the plant's machines, exit 0, and full budgets.
- **Cause.** Those stores passed for the gateways' own.
- **Fix.** They are marked as a restore marks a backup's, so their rows stay and history warns of the time since. Moving them away was considered, but one may be the last good store.
- **Cost.** A needless `--recover` now costs that warning and the budgets, as the manual says.
- **Test.** `test_the_stores_of_such_a_run_are_not_taken_for_whole_after_a_recovery`.
