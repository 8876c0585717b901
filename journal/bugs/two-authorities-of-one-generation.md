# A renewal from a backup could give out a generation twice, and lock its operator out

**Found by** a test.

**Showed:** `test_a_backup_from_before_an_unfinished_renewal_begins_a_later_one` failed on fast cores. Every gateway then refused the state folder.
**Cause:** the command asked the gateways before they had noticed their new files. Two authorities of one generation have one name, so neither accepts the other's certificates.
**Fix:** it first gives them 2 s to notice. A gateway that is off with such a file still can't tell of it, and needs its new `credential.pem`.
**Cost:** `renew authority` takes 2 s longer.
**Test:** that test, unchanged.
