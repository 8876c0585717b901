# A real renewal from a copy of the state folder was not recorded

**Found by** a tester of [the guard for rehearsals](rehearsal-renews-the-real-plant.md), a model. It was never released.

**Showed:** `renew authority --stolen` from a copy that reached the real gateways succeeded. With the gateways off, the old folder then provisioned them under the stolen authority.
**Cause:** no copy beside its original wrote to the record of renewals, since it might have rehearsed one under 0.3.0.
**Fix:** `renew` records its work once it has found that the copy reaches the real gateways.
**Cost:** none is known.
**Test:** `test_a_renewal_from_such_a_copy_reaches_the_original`.
