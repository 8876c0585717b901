# Gateways that were all restored obeyed a revoked client

**Fixed** wholly since, with the test `test_gateways_that_are_all_restored_serve_no_revoked_client_even_after_a_restart`. The rest of this page is from before that.

Found by the tester of disks, a model.

**How it showed.** Its command was confirmed even after `apply` and `provision`.

**Cause.** Those commands took revoked names from the gateways, and gave none back.

**Fix.** Whoever reads a gateway's lists first gives it the state folder's names and keys, if it lacks any. That costs a round trip. Until such a command, the client is still served. Refusing all clients until then would stop a restored plant whose operator is away. Letting controllers carry the names was not tried.

**Test.** `test_all_gateways_restored.py: test_gateways_that_are_all_restored_*`, and `test_known_issue_gateways_that_are_all_restored_*` for what is left.
