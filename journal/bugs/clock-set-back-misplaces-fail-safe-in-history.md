# After the clocks were set back, history put a fail-safe action behind later commands

**Found** by a tester, a model. The valve took 42, 0 and 80, and history gave 42, 80, 0.

**Cause.** `comes_after` asked the dates before the serials, since it could not tell an exact serial from a restarted valve's fence.

**Fix.** New rows say which it is, and an exact serial alone places the obeyed commands.

**Cost.** None. Rows of 0.4.0, and a start's first action, still go by dates.

**Test.** `FailSafeRows.ComeBeforeWhatTheValveObeyedNextThoughTheClocksWereSetBack`.
