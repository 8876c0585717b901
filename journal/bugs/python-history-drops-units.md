# Python's history did not say in which units a row was

**Found by** a tester, a model, on the programs of 726987eb.

**Showed:** rows in bar and in kPa came as one series of sound numbers.
**Cause:** `StoredValue` got the row's names but not its units.
**Fix:** it has `units`.
**Cost:** None.
**Test:** `test_python.py`, on a pump's commands.
