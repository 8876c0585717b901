# Two orderly restarts in a row refused slow flows for 2,000 readings

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** sensors with q = 0.999 were still refused 70 s after a controller had run for 2 s and promised nothing.
**Cause:** a controller that had settled no reading declared open misses, with nothing by which to refund them.
**Fix:** one that has never promised declares none.
**Cost:** None.
**Test:** `GasDetector.LosesNothingByAControllerThatExitsBeforeItHasHeardIt`.
