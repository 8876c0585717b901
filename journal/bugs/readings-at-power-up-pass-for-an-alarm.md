# A slow sensor that samples as it starts was taken to be in alarm

**Found by** the tester of old leads, a model. [An earlier fix](longer-period-refunds-real-misses.md) made it costly.

**Showed:** from its third or fourth restart within a period, each cost a sensor 42 misses, and two left it `budget_spent` for 2,000 periods.
**Cause:** three readings that came sooner than the period counted as a faster pace, though each was the first of a life. A refund goes by that pace.
**Fix:** the first reading of a life shows no faster pace.
**Tests:** `RestartingSensor.*`, for a first reading that arrives and for one that is lost.
