# A scenario's run left a note in the user's home

**Found by** that test.

**Showed:** `places` stayed after the temporary state folder had gone. It was never released.
**Cause:** every start notes its folder, to tell later copies from it.
**Fix:** a temporary folder has no records outside it.
**Cost:** None.
**Test:** `test_every_kind_of_event_is_played_and_the_audit_passes`.
