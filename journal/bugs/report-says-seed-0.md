# `report` said "seed 0" of every record

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** whatever the seed had been.
**Cause:** it reads only a record's rows, which don't hold the seed.
**Fix:** the seed is left out of the text, and is null in JSON.
**Cost:** None.
**Test:** `test_terms.py`, in each report that it makes.
