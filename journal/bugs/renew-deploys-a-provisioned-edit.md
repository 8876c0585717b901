# `renew` puts an edit in force that was only provisioned (open)

**Found by** a tester of [the fix for restored gateways](restore-all-revives-revoked-device.md), a model. It was never released.

**Shows:** an edit is provisioned, and its folders are never copied out. Later every gateway is restored. `renew` then gives them that edit, which removed a working valve.
**Cause:** restored gateways are sent the state folder's newest lists, and the folder does not record which ever reached a gateway.
**Why the fix stays:** without it, revoked transmitters are heard and commanded again after such a restore.
**What it needs:** a record of the last lists that a gateway was seen to have. Folders that were deployed since the last command would still be in doubt. Not built.
**Test:** `test_known_issue_gateways_that_are_all_restored_get_no_lists_that_were_never_in_force`.
