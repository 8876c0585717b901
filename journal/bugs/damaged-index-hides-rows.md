# A bad sector of the index hid rows

**Found by** the storage tester, a model.

**Showed:** history lacked 861 of 56,286 readings and exited 0, though the entries were there.
**Cause:** the index had no checksums, and a missing row meant that the flow had no entries.
**Fix:** each row has a checksum that covers its key, and a block's last row lists the flows that have one. A block that fails is read in full.
**Cost:** so are the blocks that earlier releases indexed, until they are trimmed. A damaged block is not indexed again.
**Test:** `DamagedIndex.HidesNoEntry`.
