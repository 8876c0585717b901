# A removed gateway that still ran held up `renew authority`

**Found by** a tester of access, a model.

**Showed:** every run exited with 1, and advised issuing a client of that name.
**Cause:** gateways reported the certificates of all their links, but for revoked clients.
**Fix:** they leave out gateways that have left too.
**Cost:** None.
**Test:** `test_a_removed_gateway_that_keeps_calling_holds_nothing_up`.
