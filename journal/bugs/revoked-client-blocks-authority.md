# A revoked client that kept calling held up `renew authority`

Found by the tester of access, a model.

**How it showed.** The command waited for the revoked client to get a certificate that is never made.

**Cause.** A gateway keeps such a link until it has said why it refuses, and reported every link.

**Fix.** It leaves revoked clients out of its reports and warnings. No cost.

**Test.** `test_retired_authority.py: test_a_revoked_client_that_keeps_calling_holds_nothing_up`.
