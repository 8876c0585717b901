# Two standbys that differed restated a flow without end

**Found by** a tester of [the fix for a standby's marks](standby-marks-not-in-history.md), a model. It was never released.

**Showed:** with the primary dead, and one of two standbys behind a wire slower than D, history gained a row a second though no state changed.
**Cause:** both spoke for the flow, and each restated it after any other writer.
**Fix:** a standby restates only after a keeper.
**Cost:** where two standbys differ, history keeps the word of the one that changed last.
**Test:** `DifferingStandby.AndAnotherDoNotAnswerEachOther`.
