# One area that had not run stopped `history`, `view` and `watch NAME` for the whole complex

- **Found by** a tester, a model.
- **Showed as** exit 2, and nothing of the areas that ran.
- **Cause.** `access_for` let one area's missing folder end the command.
- **Fix.** That area is named with its reason, and counts as one that does not answer.
- **Cost.** Such a command must be started again to take the area in. `read_complex_access` still throws for a folder that it can't read.
- **Test.** `test_an_area_that_has_never_run_keeps_no_reader_from_the_others`.
