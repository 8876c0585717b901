# Each restart of a controller gave `relapsing` three more free marks

- **Found by** a model that read the code.
- **Showed as** a path that always fails, with its whole lease again after a restart, on the bench.
- **Cause.** The stretches were not in the checkpoint.
- **Fix.** They are, and the gateways that a new controller meets in its first 2 s no longer count as a change. The rest of the known issue stays: a flow that returns after a long lull may fail at once, and no controller can tell that path from one that was mended unseen.
- **Test.** `Relapses.ARestartGivesNoMoreFreeMarks`. The rest is `Relapses.KnownIssueAPathThatFailsOnlyWhenPromisedIsReadmittedAfterEachLull`, expected to fail.
