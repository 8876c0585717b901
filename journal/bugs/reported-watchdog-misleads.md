# Three gaps in the reports of watchdogs

**Found by** a tester of [that fix](../reported-watchdogs.md), a model. The fix caused the first two.

| showed | cause | fix | test |
|---|---|---|---|
| A sound valve was marked when it was granted a shorter deadline | Its controller judged the new watchdog by the deadline that it still kept | It goes by the one in the lists, to which gateways hold each command | `OutdatedParts.AWatchdogIsJudgedByTheListed*` |
| `apply --files-copied` would not slow a valve that had been switched off | Gateways remembered its last report | A report counts only while the valve is heard | `OutdatedParts.TheWatchdogOfAValveThatIsOff*` |
| After gateways and controller had restarted, a valve that tripped was admitted for up to a minute | Nobody had its last report | A valve that trips twice running, with no command lost, reports with each command | `Watchdog.IsReportedWithEachCommand*` |

**Cost.** `apply` waits up to 2 s to hear a valve whose period grows.
