# A flow at three quarters of its period was pardoned every few messages

- **Found by** a tester, a model.
- **Showed as** `relapsing` broken by a lasting alarm at 150 ms of 200, under noise.
- **Cause.** One limit told a fast gap from a usual one, so jitter about it passed for alarms that began and ended.
- **Fix.** An alarm begins under 3/4 of the period, and ends only over 7/8. A sender whose gaps keep wandering across both limits is still pardoned each time.
- **Test.** `Pace.JitterAboutThreeQuartersOfThePeriodIsNoChange`.
