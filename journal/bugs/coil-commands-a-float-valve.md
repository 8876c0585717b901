# After `apply`, a coil's ON put a control valve at 1 %

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** a `bool` valve became a `float`, and the running server went on taking writes to its coil.
**Cause:** the type was checked only as the map was read.
**Fix:** one rule, `can_hold`, is asked then and at each change. The row loses its value, and the log says so.
**Cost:** None.
**Test:** `UserMap.ACoilLosesAValveThatIsNoLongerABool`.
