# Running an unfinished `renew authority --stolen` again started over

Found by the tester of access, a model.

**How it showed.** Every file had been copied. The second run made another authority, and the state folder could reach no gateway.

**Cause.** Nothing recorded that such a renewal was open.

**Fix.** A note does, and credentials that may have been copied are not issued again. A note from a backup does not count, so from a backup it does start over. See [the design](../retiring-keys-and-authorities.md).

**Cost.** One more file in the state folder.

**Test.** `test_retired_authority.py: test_after_a_theft_it_is_unfinished_*`.
