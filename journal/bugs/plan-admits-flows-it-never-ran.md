# `plan --fix` and `--any-one-loss` passed flows that they never ran

**Found by** the tools' tester, a model. With a flow that the scenario opens after the watched seconds, `--fix` added nothing for a sensor out of reach, and `--any-one-loss` missed its repeaters.

**Cause:** [an earlier fix](plan-runs-unopened-flows.md) leaves such flows closed, which is right only for a verdict on those seconds.
**Fix:** both answers are about the whole plant, so they run such flows throughout. Plain `plan` names them.
**Cost:** these two may judge a higher load than the scenario ever has.
**Tests:** `AgainstSim.test_*_opens_later*`.
