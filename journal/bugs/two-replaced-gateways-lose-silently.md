# Two new machines that started first lost both copies in silence

**Found by** the operator tester, a model.

**Showed:** history exited 0 without 139 readings, and `possible_losses` was 0.
**Cause:** a new machine made offers before it knew that it was in doubt. The other took that empty offer for being level, so they never doubted at once.
**Fix:** an offer counts for catching up only if both ends knew by then whether they are in doubt. See [the design](../trusting-a-disk.md).
**Cost:** catching up may take one more round of offers, 2 s.
**Test:** `TwoFolders.ThatLackTheSameRowsAreNeverCalledWhole`.
