# A plain Windows CSV garbled units

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** `°C` became U+FFFD and C, with "no mistakes".
**Cause:** only a row with `values` was blamed for text that is not UTF-8.
**Fix:** every row is, and the message says how to save the file. The bytes do not say which code page they are in, so reading them would be a guess.
**Cost:** such a list has to be saved again.
**Test:** `InstrumentColumns.EachMistakeHasItsLineAndCause`.
