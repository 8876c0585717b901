# The live page showed misses at the wrong time

**Found by** a tester, a model, in Chromium at 0.3.0.

**Showed:** 15 s without gateways had none, and the second of recovery had 1,073.
**Cause:** a gap in the serials was booked when the next reading came.
**Fix:** it is spread over the time between the two readings.
**Cost:** None.
**Test:** `LiveSource.ShowsMissesAtTheTimeOfTheOutageAndNotOfItsEnd`.
