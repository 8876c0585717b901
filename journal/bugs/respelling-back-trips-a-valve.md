# A respelling tripped a valve whose units had changed and changed back

**Found by** a tester of [the fix for respellings](units-edit-trips-a-valve.md), a model: after `degC`, `degF` and `°C`, the edit to `degC` stopped the valve.

**Cause:** a new spelling was compared only with the row before it, so `°C` became a meaning of its own.
**Fix:** it is compared with every earlier row. No cost.
**Test:** `Units.KeepOneMeaningWhenTheyReturnInAnotherSpelling`.
