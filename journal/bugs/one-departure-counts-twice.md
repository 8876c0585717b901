# One departure of a gateway counted as two

**Found by** `NameThatComesBack.*`, when two fixes met.

**Cause:** a departure had come to say whether another gateway took its place. A gateway that missed a version can see that differently from the files, and the two accounts passed for two departures at once, which is a possible loss.
**Fix:** the repair's record of departures leaves that count out.
**Test:** `NameThatComesBack.InPlaceOfAnotherIsALossOnlyIfItsCopiesWereNotMade`.
