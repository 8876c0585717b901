# A fast flow that kept failing was readmitted after 4 s each time, not after 8, 16 and 32 s

**Found by** a tester, a model.

**Showed:** a sensor at 50 ms on a link that faded for 1 s in every 10 was marked five or six times in a minute, each time for 3 to 7 s.
**Cause:** any trial ended once the flow had earned what it owed, and at least 4. At q = 0.95 that is 80 messages, however often it had relapsed.
**Fix:** after a relapse, that ends no trial before its 8, 16 or 32 s. The first attempt allowed no early end at all after a relapse. That also gave fast flows the wait of up to 30 s that outlasts the interval between two marks, which nothing promises.
**Cost:** a fast flow that has relapsed stays marked for longer. In one simulated `full-alarm` of `marrowind-1000`, the promised share fell from 0.9991 to 0.9988. In `interference` it stayed at 0.9994.
**Test:** `Readmission.OfAFastSensorWaitsLongerAtEachRelapse`.
