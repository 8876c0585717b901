# A short outage of a fast sensor froze the controller

Found by the library's tester, a model.

**How it showed.** 0.9 s without a 3 ms sensor stopped the loop for up to 1.4 s. A healthy valve's watchdog fired.

**Cause.** The search for three bad slices recursed over every cut, again for each lost reading: about n^4 steps.

**Fix.** It goes slice by slice and keeps the earliest start for each message. Readings lost in one span are judged once, by the first. That outage now takes under 1 ms. On a million reviews of random histories, old and new gave the same verdicts and wake-ups.

**Cost.** None.

**Test.** `SilenceWatchDeathTest.JudgesTheShortOutageOfAVeryFastFlowWithoutStalling`.
