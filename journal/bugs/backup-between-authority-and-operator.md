# A backup from one moment of `renew authority` could not watch or send

**Found by** a seeded test.

**Showed:** `test_random_renewals` failed in a whole run, with its kill due just as the authority is written, and passed alone.
**Cause:** inferred from that timing: the backup had the new authority's key and the operator's old certificate. That state, made by hand, fails in the same way.
**Fix:** a command that goes by the state folder issues itself the operator's certificate if the stored one is of an earlier authority, and stores it.
**Failed first:** keeping the new certificate in memory alone. The same test failed again in a whole run, where it calls a gateway with the stored file.
**Cost:** such a backup must be writable.
**Test:** the end of `test_force_goes_on_without_a_gateway_which_learns_of_it_when_it_is_back`.
