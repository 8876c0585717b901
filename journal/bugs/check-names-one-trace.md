# With two bad traces, `check` named only the first

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** the noise trace's mistakes came only once the links' were mended.
**Cause:** the first reader threw.
**Fix:** both are read, and their mistakes joined.
**Cost:** None.
**Test:** `Traces.TheMistakesOfBothAreNamedAtOnce`.
