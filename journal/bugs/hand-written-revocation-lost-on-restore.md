# A revocation by hand was undone by a restore

Found by the operator's tester, a model.

**How it showed.** A name was written into `revoked.txt`, the state folder was put back from a backup, and the client commanded again.

**Cause.** Only `credential --revoke` added to the copy that is kept outside the state folder.

**Fix.** `provision` does too, and `run` at its start and end, with the names of the gateways' own lists. No cost.

**Test.** `test_a_state_folder_from_a_backup_keeps_a_revocation_by_hand`.
