# A loss stays on record when one of its disks comes back whole as a copy

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** `history` exits 1 though it lacks nothing.
**Cause:** a copied folder retires its id, so the store is never compared with its last witnessed mark.
**Fix:** `gateway/comeback` takes the loss back for the time up to 2 s before the copy's newest row, once those rows have second copies. It does so only if the stores that have gone since the copy was taken all went together. Otherwise the original may have been given an earlier one's old rows.
**Why not all of it:** the original may have run on beside the other lost disk after the copy was taken, with the third gateway off. `ReturningCopy.LeavesIt*` plays that, and rows are then lost. The earlier test expected no loss at all, which would have hidden them.
**Cost:** one more record in the table. A copy that was taken before its gateway had caught up takes nothing back.
**Tests:** `ReturningCopy.*`.
