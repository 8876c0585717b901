# New disks forgot what the old ones had trimmed

**Found by** the storage tester, a model.

**Showed:** after each disk was replaced, history lacked 9,649 readings as before, but exited 0.
**Cause:** the horizon was a note on each disk alone.
**Fix:** offers tell of trims, and a gateway whose doubt reaches back that far takes them as its own. See [the design](../trusting-a-disk.md).
**Cost:** with four or more gateways, a new disk may warn of batches that it was never meant to hold.
**Test:** `Retention.WhatEveryDiskDroppedIsRememberedByTheDisksThatReplaceThem`.
