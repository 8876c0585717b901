# `credential` from a backup issues an expired certificate

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** with exit 0. 0.3.0 did not do this.
**Cause:** a new certificate ends with the backup's others, and not with the gateways'.
**Fix:** none yet. The gateways should be asked. `renew certificates` cures it, and the refusal says so.
**Cost:** None.
**Test:** `test_known_issue_a_backup_from_before_a_renewal_issues_a_valid_credential`.
