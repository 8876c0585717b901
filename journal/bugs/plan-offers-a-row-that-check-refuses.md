# `plan` offered a deadline that the row's watchdog did not allow

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** the offered deadline and the period came to more than `watchdog_ms`, so `check` refused the row.
**Cause:** offers ignored the watchdog. Slower rates did too.
**Fix:** the offer names the watchdog that it needs, and is confirmed with it.
**Cost:** None.
**Test:** `Confirming.AnOfferThatPassesTheRowsWatchdog*`.
