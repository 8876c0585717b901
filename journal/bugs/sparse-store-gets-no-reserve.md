# A store that was restored with holes never got its reserve

**Found by** a tester, a model, by reading.

**Cause:** the file's size counted as blocks that it held.
**Fix:** the holes are allotted as the store opens.
**Cost:** such a store takes its full size on the disk.
**Test:** `FullDisk.AStoreThatIsRestoredWithHolesGetsItsReserve`.
