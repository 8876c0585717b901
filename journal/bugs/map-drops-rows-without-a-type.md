# A Modbus map lost rows that have no `type`

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** a row above the header, or between two ditto marks, was dropped with exit 0.
**Cause:** a row was told from a title by its `type`, which bits and qualities leave empty.
**Fix:** it is also told by the name of one of the plant's flows, which every row has.
**Cost:** None.
**Test:** `UserMap.LosesNoRowThatHasNoType`.
