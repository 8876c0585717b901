# Python's `unsubscribe` dropped promised readings, and counted them as on time

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** 39 readings within D were never given.
**Cause:** it emptied the flow's part of the inbox.
**Fix:** promised readings stay there, and are given or counted as misses.
**Cost:** None.
**Test:** `test_promised_readings_outlast_unsubscribing`.
The tester's script no longer gets that far: its backlog of 40 now marks the flow first. The test plays the same steps within the budget.
