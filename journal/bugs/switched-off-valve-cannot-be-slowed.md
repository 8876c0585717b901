# `apply --files-copied` would not slow a valve that was switched off

**Found by** a tester of [the reports of watchdogs](../reported-watchdogs.md), a model. It was never released.

**Showed:** `apply` refused, and advised the option that it had been given. The reports caused it.
**Cause:** gateways remembered the valve's last report.
**Fix:** a report counts only while the valve is heard.
**Cost:** `apply` waits up to 2 s to hear a valve whose period grows.
**Test:** `OutdatedParts.TheWatchdogOfAValveThatIsOff*`.
