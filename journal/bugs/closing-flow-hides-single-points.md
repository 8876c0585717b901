# `--any-one-loss` called a lost loop interrupted if the scenario closed it

**Found by** a tester of [the fix for unopened flows](plan-admits-flows-it-never-ran.md), a model.

**Cause:** a closed flow is not marked at the end of the watch.
**Fix:** flows that are open at the loss stay open. No cost.
**Test:** `AgainstSim.test_a_loop_that_opens_later_or_closes_has_its_single_points_of_failure`.
