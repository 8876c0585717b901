# After a restart, a valve with too short a watchdog was admitted

**Found by** a tester of [the reports of watchdogs](../reported-watchdogs.md), a model. It was never released.

**Showed:** once gateways and controller had restarted, a valve that tripped between all commands was admitted for up to a minute.
**Cause:** nobody had its last report.
**Fix:** a valve that trips twice running, with no command lost, reports with each command.
**Cost:** those reports' air time, until the valve has the right file.
**Test:** `Watchdog.IsReportedWithEachCommand*`.
