# `plan`'s largest alarm lost a loop after its 15 s

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** on 3 small plants of 32, `sim` lost a loop within 2 minutes. On the test's drawn plants it is one in about 60.
**Cause:** each size of alarm was played for 15 s.
**Fix:** the largest that passes is played again for 2 minutes or 300,000 messages, and if it fails, so is the next.
**Cost:** one more run, or a few. A plant with one marginal loop may now get a largest alarm of 0, with that loop named. A large plant is still judged by 15 s.
**Test:** `test_largest_alarm.py`.
