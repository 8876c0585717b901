# A controller's crash could hide a miss of a slow sensor (open)

- **Found by** a model, with a test for [the refusals after a crash](crash-refuses-small-budgets.md).
- **How it showed.** A sensor at 1 s lost two promised readings, and its controller was killed before the mark. The next controller charged one, so the window could be overdrawn.
- **Cause.** A silence raises the escrow for a stop, but only a sensor faster than 400 ms had a timer for that.
- **Tried.** A slower sensor has one too, for just before a reading would outrun its escrow.
- **Its cost.** One checkpoint in such a silence.
- **Test.** `SmallBudget.IsChargedAllThatWasLostBeforeACrash`.
- **Why it was undone.** Seed 6 of the case `late-gateway` fell from 1.000 to 0.970, with marks for a weak link. That was not traced.
  The work and its tests are in the commit "Fit a sensor's escrow and reserve to its pace", which the next one reverts.
