# A drill took the real plant's unsent marks

**Found by** a tester, a model, on the real programs.

**Cause:** a controller handed its `.unsent` rows to any gateway with the plant's keys. A drill's confirmed them, so the real history never got them.
**Fix:** rows of earlier runs are sent, and this run's are saved, only once a gateway has given out a store's mark. A drill's give none.
**Cost:** none.
**Test:** `Notes.ThatAnEarlierReleaseLeftUnsent*`. Controllers [no longer write such files](../silent-controllers.md).
