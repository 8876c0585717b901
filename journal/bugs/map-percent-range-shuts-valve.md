# With `eu_high` of `100%`, a Modbus write of "fully open" put the valve at 1 %

**Found by** a tester, a model, on the programs of 726987eb.

**Showed:** the map loaded, the valve got 1, and the PLC read back its full scale as `good`.
**Cause:** `flows.csv` refused such percentages, but the map had been left out of that fix.
**Fix:** both use `Sheet::Row::refuse_percentage`, the map in all its columns of values.
**Cost:** such a map must be edited.
**Test:** `UserMap.APercentageIsRefused*`.
