# `run` of a complex took areas that were stopping for running ones

- **Found by** a tester, a model.
- **Showed as** exit 0 with nothing started, right after a kill.
- **Cause.** An area holds its lock until it has stopped.
- **Fix.** An area counts as running once a gateway has answered twice, a second apart. Until then its lock is waited for.
- **Cost.** 1 s for each run that leaves an area alone, and 10 s if that area has no gateway up.
- **Test.** `test_run_starts_the_areas_that_a_killed_run_is_still_stopping`.
