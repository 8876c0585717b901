# The join key kept a device off its plan

**Found by** a model that played forged beacons.

**Showed:** in a fade of 5 s, a device left for a forged epoch, and stayed while the forger went on.
**Cause:** it forgot its plan as it left, and had no reason to look for its old epoch.
**Fix:** it keeps the plan and calls its old parent, until another epoch gives it a plan. It still leaves meanwhile: see [the design](../attacks-on-the-air.md).
**Cost:** a call every 1 to 8 s from each device that is between two epochs.
**Test:** `ForgedEpoch.KeepsNoDeviceOffItsPlanOnceAFadeIsOver`.
