# A substitute was not served in a fault, and `last` served a bad value

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** one value outgrew its register and the quality read 4, but the other stayed live. With `last`, a reading with a bad status replaced the last good one.
**Cause:** values and qualities each decided for themselves whether the flow was a fault, and only the latest payload was kept.
**Fix:** the quality is decided once for each flow. `last` shows the last payload that was no fault.
**Cost:** None.
**Test:** `UserMap.ShowsEverySubstituteOfAFlowThatIsAFault` and `TheSubstituteLastIsNeverABadValue`.
