# A rehearsal's copy from 0.3.0 got the real state folder refused

**Found by** a tester of [the guard for rehearsals](rehearsal-renews-the-real-plant.md), a model. It was never released.

**Showed:** the copy had renewed its authority under 0.3.0, and was provisioned once after the upgrade. The real folder's authority was then called retired.
**Cause:** every folder recorded its oldest authority, even a known copy.
**Fix:** a copy beside its original records no renewal but [a real one](copy-renews-unrecorded.md).
**Cost:** none is known.
**Test:** `AfterARehearsal.ThatIsNotDeclaredTheOriginalHasItsOwnKeysAndRefusals`.
