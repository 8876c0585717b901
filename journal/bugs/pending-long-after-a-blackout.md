# Flows stay pending for up to 19 s

**Found by** a tester, a model, in random fault runs at e561e183.

**Showed:** S7 broke in 2 of 4 seeds: flows were pending for 11 to 19 s after opening.
**Cause:** the one traced case came within a minute of a blackout of all gateways, which passes for a cold start.
**Fix:** none yet.
**Cost:** None.
**Test:** none yet.
