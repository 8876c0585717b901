# A valve loses seconds of commands as a split heals

**Found by** a model, in live runs of repeated splits.

**Showed:** in about one heal of 12, no command came for 1 to 3 s. In simulations of 20 heals, 9 seeds of 12 have a gap of 1.25 to 1.5 s. With the same restarts and no split, the one seed tried has none.
**Cause:** not traced. In the simulated gaps the standby stays in charge and both of the valve's gateways serve, so the mesh is the likely place.
**Fix:** none yet.
**Cost:** none, since nothing was changed.
**Test:** `Splits.KnownIssueAValveLosesCommands*`. If it stops showing, try other values of `PUNCTUAL_STORY_SEED` before calling it fixed.

A valve that has restarted can have such a gap after its first commands, which `Splits.KnownIssueARestartedValve*` shows. It is not known whether the cause is the same.
