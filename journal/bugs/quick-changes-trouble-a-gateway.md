# Two quick changes made a gateway complain of its folder

**Found by** a model, in the log of a test of slowed valves.

**Showed:** for a second, a gateway said that it ignored the lists in its folder, and told the operator to run `apply`.
**Cause:** it had read one version from the folder, and the next came by wire before it acted on that.
**Fix:** lists that it has had in force since its start are no trouble.
**Cost:** 16 bytes for each change.
**Test:** `Lists.AFolderThatIsOneChangeBehindTheWireIsNoTrouble`.
