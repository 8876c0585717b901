# `plan` called a loop whole that it had never opened

**Found by** a tester of [the fix for unopened flows](plan-admits-flows-it-never-ran.md), a model. It was never released.

**Cause:** that fix counted loops as it does flows, so that the two figures would agree.
**Fix:** loops are counted as `sim` counts them again, and a line names the flows that were not tried.
**Cost:** None: only the report changed.
**Test:** `AgainstSim.test_a_flow_that_opens_later_plays_no_part`.
