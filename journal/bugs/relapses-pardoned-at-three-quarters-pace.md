# A flow at three quarters of its period was pardoned every few messages

- **Found by** a tester, a model.
- **Showed as** `relapsing` broken by a lasting alarm at 150 ms of 200, under noise.
- **Cause.** One limit told a fast gap from a usual one, so jitter about it passed for alarms that began and ended.
- **Fix.** An alarm begins under 3/4 of the period, and ends only over 7/8. That still pardoned a sender whose gaps kept wandering across both limits. So only an alarm that begins at under half the period is now a change, and its end.
- **Cost.** A milder alarm no longer wipes out a flow's relapses.
- **Test.** `Pace.JitterAboutThreeQuartersOfThePeriodIsNoChange` and `Relapses.ASenderWhosePaceWandersIsGivenNoMoreFreeMarks`.
