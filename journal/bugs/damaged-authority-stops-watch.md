# A damaged `authority.pem` stopped `watch` and `send`

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** both failed, though the operator's own credential was sound.
**Cause:** they read the authority to see whether that credential is outdated.
**Fix:** they go on without it.
**Cost:** None.
**Test:** `test_the_operator_does_without_an_authority_that_is_damaged`.
