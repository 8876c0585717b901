# A fail-safe value of 1,125 was read as 1125

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** beside one of 0,500, in a comma-separated file with q as a percentage.
**Cause:** `fail_safe_value` and `watchdog_ms` took no part in settling the file's decimal mark.
**Fix:** they do, word by word where a cell has several values.
**Cost:** None.
**Test:** `InstrumentColumns.FailSafeValuesSettleTheDecimalMark`.
