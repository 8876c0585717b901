# Slow flows were marked late after a gateway's death, and so came back late

Found by a model that traced the late flows of `failover.herd` and `crash-in-alarm`.

**How it showed.** A sensor at 1 Hz lost two readings in the first 2 s. It was marked after 3 to 4 s, when its path was sound again, and a mark lasts 2 s. That was a third of all flows that were not back in 5 s.

**Cause.** The rule against silent misses marks at the last moment, just after the third slice begins. But two bad slices make that mark certain, since the third may always hide a lost alarm.

**Fix.** The controller asks what would be due if the next reading were on time, and marks at once if even that would not help.

| flows not back in 5 s, on the same deaths | before | after |
|---|---|---|
| `herd`, 216 deaths | 4.1% | 2.5% |
| `crash-in-alarm`, 144 deaths | 3.5% | 2.5% |

**Cost.** A sensor that changes its pace just then may get a mark that it would have escaped.

**Test.** `Status.ASlowFlowsMarkDoesNotWaitOnceItIsCertain`, `SilenceWatch.ForeseesOnly*`.
