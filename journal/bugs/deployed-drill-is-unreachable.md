# A drill could not reach its own gateways on other machines

**Found by** a tester of [the fix for drills](drill-joins-real-plant.md), a model. It was never released.

**Showed:** `renew`, `apply` and `send` from a drill exited with 3 once its gateways' folders had been copied out.
**Cause:** those folders had no `drill` file, so they were real, and a drill calls no real gateway.
**Fix:** `provision` puts the file in them.
**Cost:** a drill that becomes the plant must have it deleted there too.
**Test:** `RestoredState.ThatIsADrill*`.
