# `renew authority` at a wrong date locked the operator out

Found by the tester of access, a model.

**How it showed.** With the date at 2000, the authority was replaced by one that had expired. No later command reached a gateway.

**Cause.** The old authority's only key was overwritten before any gateway had answered.

**Fix.** A renewal begins only once a majority has answered. `--stolen` cannot wait for that, so it refuses if a gateway takes its certificate for expired, and no command resumes with an expired authority. The cost: on a stopped plant, only `--stolen` renews the authority.

**Test.** `test_retired_authority.py: test_a_machine_that_has_lost_its_date_changes_nothing`. It sets the gateway's date ahead, because a program whose date libfaketime has set back makes no call at all.
