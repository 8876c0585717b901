# Readings that were dropped for a slow flash counted as no misses

**Found by** a tester, a model. [The fix for a failing flash](failed-flash-ends-a-device.md) caused it.

**Showed:** a later fade spent a whole budget more, and broke `window`.
**Cause:** those readings took no serial, so the controller saw no gap.
**Fix:** the sensor skips as many serials once the count is stored.
**Cost:** those readings now spend the budget.
**Test:** `SensorsFlash.*`.
