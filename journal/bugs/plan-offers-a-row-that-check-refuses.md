# `plan` offers a row that `check` refuses

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** an offered deadline put period + D over the row's `watchdog_ms`.
**Cause:** offers know only D, q and the period.
**Fix:** none yet. An offer should name the watchdog that it needs.
**Cost:** None.
**Test:** `Confirming.KnownIssueAnOfferedDeadlineMayPassTheRowsWatchdog`.
