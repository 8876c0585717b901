# A loss stays on record when one of its disks comes back whole as a copy

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** `history` exits 1 though it lacks nothing.
**Cause:** a copied folder retires its id, so the store is never compared with its last witnessed mark.
**Fix:** none yet.
**Cost:** None.
**Test:** `KnownIssueALossStaysOnRecordAfterADiskHasComeBackAsACopy`.
