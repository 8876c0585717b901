# A heavy loss that is mostly one run is marked late (open)

**Found by** a model that read the records of [the check from outside](../check-after-the-fixes.md).

**Shows:** nine sensors at 20 Hz lost 27 to 65% over 2 s, during faults of gateways, and were marked 2.2 to 6.3 s after their first miss. No rule of the audit broke.
**Cause, from reading:** `MissTest` counts only the start of one run, so that a failover marks no sound path, and `Flow` restarts it while gateways fail over. The later losses alone must then fail it.
**Not attempted.** To count whole runs would mark more flows at each failover, and has to be measured on `herd`.
**Test:** `MissTest.KnownIssueOneLongRunAndThenALightLossTakesOverTwoSeconds` shows the first half of that cause.
