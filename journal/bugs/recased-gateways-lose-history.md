# Changing the letter case of the gateways' names dropped the history

**Found by** the operator's tester, a model.

**Showed:** in a deployed plant, history lacked 51 of 51 readings, and exited 0.
**Cause:** the guard on renaming compared names in any case, since provisioning moves such a gateway's disk. It can't on another machine, where the new folder is empty.
**Fix:** the guard takes another case for another name, so they change one at a time. Each is then a new machine at an old address, which its peers know to refill.
**Cost:** one restart for each name, also where the disks would have been moved.
**Test:** `RestoredState.TakesAnotherLetterCaseForANewName`.
