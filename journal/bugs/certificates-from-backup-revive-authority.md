# `renew certificates` from a backup revived a retired authority

Found by the tester of access, a model.

**How it showed.** The backup was from within `renew authority`. Afterwards the valve confirmed 3 of 3 commands under the retired authority.

**Cause.** A gateway trusted whichever authorities its newest credential listed.

**Fix.** The oldest authority that a gateway trusts only rises, and the state folder learns it. No cost. See [the design](../retiring-keys-and-authorities.md).

**Test.** `Renewal.AFileNeverBringsBackAnAuthorityThatWasDropped`, and `test_retired_authority.py: test_a_backup_from_within_the_renewal_*`.
