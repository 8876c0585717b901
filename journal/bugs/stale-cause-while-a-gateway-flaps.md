# While a gateway kept restarting, a mark kept an outdated cause

**Found by** a tester, a model, in a live run with random faults.

**Showed as** a dead sensor that was said to be `no_replica` for 49 s after the gateways were back, while one of three ran for 5 s and was off for 3 s in turn. The sensor was never named. Its state was right.

**Cause.** `Flow::review_culprit` states a mark again when its culprit or grounds change, with the cause that it had. `Admission` lets a new cause in up to 10 s after the last statement, so each of those put it off.

**Three fixes were built,** and each cures it.

| fix | what is left |
|---|---|
| time the refresh from the last change of cause | the outdated cause is still repeated for up to 10 s, and other causes change sooner than before |
| time it from the last statement of a cause that held | the outdated cause is still repeated for up to 10 s |
| a mark that is stated again takes the cause that holds | nothing that was seen |

**The last was taken.** The swarm's seed 532 has this bug at 208 s, so each fix changes a status there. That draws the rest of the run anew, and its flow then returns by luck.
`SwarmTrial.test_known_issue*` expects that seed to fail, so that test needs another trial.

**Test.** `Blame.ACauseIsBroughtUpToDateThoughAGatewayKeepsGoingAndComing`.
