# A power cut in a node's first start stopped it for good

**Found by** a model that cut the power of live plants.

**Showed:** every later start said that the `.boot` file was damaged.
**Cause:** the cut left the first line's length, filled with zeros. Only an empty file counted as new.
**Fix:** so does one line of zeros. A counter that is damaged into just that now looks like a lost one, which the gateways' record shows up. The folder is synced before the first count, since no later start syncs it.
**Cost:** One more sync in a node's first start.
**Test:** `BootCounterFile.StartsAfterAPowerCutInItsFirstWrite`.
