# Each restart of a controller gave `relapsing` three more free marks

- **Found by** a model that read the code.
- **Showed as** a path that always fails, with its whole lease again after a restart, on the bench.
- **Cause.** The stretches were not in the checkpoint.
- **Fix.** They are, and the gateways that a new controller meets in its first 2 s no longer count as a change. The rest of the known issue stays: a flow that returns after a long lull may fail at once, and no controller can tell that path from one that was mended unseen.
- **Tried for the rest.** Never to readmit a flow whose allowance is used up. That keeps `relapsing` for certain, and keeps a mended flow out for good, which breaks the promise that marked flows return.
  On random trouble it gained nothing: the rule of four lulls broke `relapsing` in none of [640 runs](K8-slow-return.md). It was undone.
- **Test.** `Relapses.ARestartGivesNoMoreFreeMarks`. The rest is `Relapses.LimitAPathThatFailsOnlyWhenPromisedIsReadmittedAfterEachLull` and `FourthRelapse.LimitIsFreeAgainOnceAnotherGatewayHasGoneAndCome`, expected to fail.
