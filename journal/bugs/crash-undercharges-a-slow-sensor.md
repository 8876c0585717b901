# A controller's crash could hide a miss of a slow sensor

- **Found by** a model, with a test for [the refusals after a crash](crash-refuses-small-budgets.md).
- **How it showed.** A sensor at 1 s lost two promised readings, and its controller was killed before the mark. The next controller charged one, so the window could be overdrawn.
- **Cause.** A silence raises the escrow for a stop, but only a sensor faster than 400 ms had a timer for that. One with alarms had a later timer, which came too late if its last news was just before a reading.
- **Fix.** A slow sensor whose budget is twenty times the readings of a lease leaves a whole lease to be charged. Any other has a timer, for just before a reading would outrun its escrow.
- **Cost.** At 1 s and q = 0.95, a crash leaves 3 assumed misses of 100, where it could leave 1. A sensor with a small budget takes one more checkpoint in a silence.
- **What failed.** A timer for every slow sensor was undone when seed 6 of the case `late-gateway` fell from 1.000 to 0.970, which was not traced. One more checkpoint, or one more timer, changes all later draws of a simulation.
  Charging every slow sensor a whole lease would keep those with q = 0.998 out after one crash.
- **The swarm.** The fix changes most of its trials. Of the seeds 1 to 40, three forms of this fix alone each failed two (23 and 24, 24 and 40, 23 and 40), all as `not_readmitted`. Those were not traced, and have the form of the known slow returns.
  With the fixes for small budgets and [deaf valves](deaf-slow-valve-stays-admitted.md) added, none fails. That is another draw, and no sign that those returns were mended.
- **Tests.** `CrashInASilence.HidesNoMiss` and `AssumedMisses.CoverASilenceThatBeginsJustBeforeACalmSensorsReading`.
