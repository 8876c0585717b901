# Two new machines, one after the other, often hid a loss

**Found by** the storage tester, a model.

**Showed:** in 13 of 50 replacements, history exited 0 without half of its readings, and `possible_losses` was 0.
**Cause:** a new machine made offers before it knew that it was in doubt. The other took that empty offer for being level, so they never doubted at once.
**Fix:** an offer counts for catching up only if both ends knew by then whether they are in doubt. See [the design](../trusting-a-disk.md).
**Cost:** catching up may take one more round of offers, 2 s.
**Test:** `TwoFolders.ThatLackTheSameRowsAreNeverCalledWhole`.
