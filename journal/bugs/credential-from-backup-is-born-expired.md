# `credential` from a backup issued an expired certificate

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** with exit 0. 0.3.0 did not do this.
**Cause:** a new certificate ended with the backup's others, and not with the gateways'.
**Fix:** gateways tell the end of theirs with their lists, and the state folder notes it. `provision` also replaces the backup's expired certificates. If no gateway answers, `credential` warns.
**Cost:** None.
**Test:** `test_a_backup_from_before_a_renewal_issues_a_valid_credential`.
