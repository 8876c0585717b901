# A newcomer that never started kept every `caught_up` at 0 after a lost disk

**Found by** a tester, a model.

**Cause:** a gone store waited for the copies of every listed gateway, also of one that was still catching up, on whose disk no row depends.
**Fix:** that one is left out.
**Cost:** none known.
**Test:** `Renamings.WhoseNewcomerNeverStartsHoldUpNoRepairAndAreNoLossIfUndone`.
