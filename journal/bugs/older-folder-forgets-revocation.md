# A plant that went back to its earlier state folder obeyed a revoked client

**Found by** a tester of the fix for rehearsals, a model. That fix caused it.

**Showed:** the state had moved by a copy, and a client was revoked there. From the old folder, the client moved a valve.
**Cause:** every younger folder passed for a rehearsal. The two cases look the same.
**Fix:** at first only revocations and numbers counted from every path again, and retired keys still came back. Now [the operator says which copy is a drill](rehearsal-renews-the-real-plant.md), and all others share one record.
**Cost:** the revocations and numbers of a rehearsal that is not declared reach the original.
**Test:** `CopiedState.ThatWasTheRealPlantPassesItsChangesToTheOriginal`.
