# One crash of a controller refused sound sensors with small budgets (open)

- **Found by** a tester, a model.
- **How it showed.** A sensor at 100 ms and q = 0.99 was charged 6 misses of 20, and one at 1 s and q = 0.997 was charged 3 of 6. Neither had its reserve left, so both were refused for 2,000 readings.
- **Cause.** The escrow for a stop allowed for 0.5 s of silence, whatever the budget could spare. After any silence of 0.4 s it rose to a whole lease, and was not saved again when it fell.
- **Tried.** Such a sensor gets an escrow that leaves its reserve, and is saved as soon as a reading is late. It is saved again when its readings resume.
- **Not tried.** Ending the exposure at the successor's first serial. The exposure begins at the last checkpoint, which may be hours old, so that would refund nothing.
- **What it left.** The escrow is still charged, since nobody saw those readings' fate. It is up to five misses at q = 0.99, so a second crash within 2,000 readings can keep the flow out. So can the first, if the budget has under 0.2 s to spare, or the controller was not seen to stop.
- **Its cost.** Up to two checkpoints for each late reading of such a sensor.
- **Tests.** `SmallBudget.OutlastsACrashOfItsController` and `SmallBudget.DoesSoLongAfterAPauseInItsReadings`.
- **Why it was undone.** Seed 6 of the case `late-gateway` fell from 1.000 to 0.970, with marks for a weak link. That was not traced.
  The work and its tests are in the commit "Fit a sensor's escrow and reserve to its pace", which the next one reverts.
