# A disk that hung was counted on for a second copy

**Found by** the storage tester, a model, by reading.

**Showed:** in a test of four gateways, one disk hung and another was lost. 22 readings were left with one copy, though a sound disk was at hand.
**Cause:** a sync that never ends made a disk slow, and a slow disk counts as a keeper.
**Fix:** after 5 s in one sync a gateway tells its peers that its disk has failed, and the next in the ring stands in.
**Cost:** the stand-in fetches all of those batches, as when a gateway is off.
**Test:** `Repair.ADiskThatHangsIsNotCountedOnForASecondCopy`.
