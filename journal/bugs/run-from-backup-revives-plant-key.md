# `run` from a backup brought back a retired plant key

Found by the tester of access, a model.

**How it showed.** A device elsewhere was shut out under its renewed key, and worked under its retired one.

**Cause.** The gateways went back with the state folder, and nothing outside it knew of the renewal.

**Fix.** The renewed keys have a copy under the user's home, sealed with the founding key. A backup that is run on another machine, with every gateway in it, still has no witness. See [the design](../retiring-keys-and-authorities.md).

**Cost.** One more file of secrets, in the user's home.

**Test.** `test_retired_keys.py: test_run_from_a_backup_keeps_the_renewed_keys`.
