# A gateway whose clock was ahead wiped its disk at a restart

**Found by** the storage tester, a model.

**Showed:** 11,895 of 13,709 readings, all under a minute old, went before any peer had answered, and were never fetched again.
**Cause:** the first tick aged rows by the machine's own clock, whose error counted as zero.
**Fix:** the error is unknown until a peer's clock has been heard, and nothing ages until then.
**Cost:** a gateway that is alone trims only for size and room.
**Test:** `OneWrongClock.WipesNothingBeforeItHasHeardThePeers`.
**The tester's script** can't be tried. We suspected the metrics' thread, but `strace` showed that no timer of the restarted gateway ever fired. For a timer that is due already, Asio asks for the absolute time 1 ns
on the monotonic clock. libfaketime takes its 30 days off that too, and the kernel refuses a negative time. That is no fault of the product's.
With a library of five lines in its place, which shifts only `CLOCK_REALTIME`, the script counts 11,918 lost readings on f5a17a5, and none with the fix.
