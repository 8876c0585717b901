# A gateway whose clock was ahead wiped its disk at a restart

**Found by** the storage tester, a model.

**Showed:** 11,895 of 13,709 readings, all under a minute old, went before any peer had answered, and were never fetched again.
**Cause:** the first tick aged rows by the machine's own clock, whose error counted as zero.
**Fix:** the error is unknown until a peer's clock has been heard, and nothing ages until then.
**Cost:** a gateway that is alone trims only for size and room.
**Test:** `OneWrongClock.WipesNothingBeforeItHasHeardThePeers`.
The tester's script passed once. Later it could not be tried, since the metrics of a gateway under libfaketime did not answer. With a wait of 5 s in place of the metrics, it found no row missing.
