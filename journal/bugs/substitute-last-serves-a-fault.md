# `last` served a clipped value

**Found by** a tester of the first fix, a model.

**Showed:** a reading beyond its scaled `int16` gave 32767, with the quality `fault`.
**Cause:** the last sound value was chosen before the registers were asked whether it fits.
**Fix:** `ProcessImage` asks that wherever it judges a payload.
**Cost:** None.
**Test:** `UserMap.TheSubstituteLastIsNeverABadValue`. An older test expected the clipped value.
