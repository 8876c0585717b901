# A closed or removed valve gave up reporting its fail-safe action

**Found** by a tester, a model. The gateways were away for 90 s while the valve's program closed its flow. History never had the action, and gave no warning.

**Cause.** The valve gave up after five unanswered reports, because a gateway that had restarted since a valve's removal could not open them.

**Fix.** The valve never gives up. A gateway makes the keys of removed valves from the lists' past, so it can answer.

**Cost.** A closed valve that nobody answers sends one report in 32 s.

**Test.** `FailSafeReports.OfAClosedValveAreRepeatedUntilOneIsConfirmed` and `OfARemovedValveReachAGatewayThatHasRestartedSince`.
