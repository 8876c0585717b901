# The map's tip was never refreshed

**Found by** a tester, a model, in Chromium at 0.3.0.

**Showed:** a gateway that had been lost for 20 s still carried 44 messages a second there.
**Cause:** only the pointer and the keys wrote it.
**Fix:** each drawing of the map does.
**Cost:** None.
**Test:** `test_the_maps_tip_follows_the_moment`.
