# Readings that were sampled after `close()` were handed over

Found by the library's tester, a model: 8 of 8 that were sampled 3 ms after it, at D = 4 s.

**Cause.** A closed flow is owed what was sent under its promise, and that was judged by the earliest time at which a reading can have been sampled.

**Fix.** A closed flow is handed a reading only if the latest such time is before the closing too. No rule can tell on which side a reading in between was sampled.
A promise allows some misses and no reading after closing, so that one is dropped, and charged as a miss.

**Cost.** Closing can cost the readings of the last `uncertainty`, which grows with D.

**Test.** `Delivery.AReadingThatMayHaveBeenSampledAfterClosingIsAMiss`.
