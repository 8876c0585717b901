# A restart takes rows that `apply` did not grant

**Fixed** since the state folder notes what was not granted, with the test `test_a_row_that_was_not_granted_stays_out_whether_or_not_the_plant_runs`. The rest of this page is from before that.

Known from the manual, and shown by a model.

**Cause.** `run` and `provision` take the files as they are, and nothing remembers a refusal. The flow then asks for admission with its new row, and is refused if that can't be kept. So no promise is false, but one that held is lost.

**Not built.** The state could keep each refused row with its old one, and put that back at a start. But a restart is also the only way to force a row that `apply` can't judge, such as that of a sensor that is off,
and a record is judged against the files. Both would need an answer first.

**Test.** `test_known_issues.py`, `test_known_issue_a_restart*`.
