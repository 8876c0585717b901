# `renew` put an edit in force that was only provisioned

**Found by** a tester of [the fix for restored gateways](restore-all-revives-revoked-device.md), a model.

**Showed:** an edit was provisioned, and its folders were never copied out. Later every gateway was restored. `renew` then gave them that edit, which removed a working valve.
**Cause:** restored gateways were sent the state folder's newest lists, and the folder did not record which ever reached a gateway.

| option | verdict |
|---|---|
| Send no lists | Revoked transmitters are heard and commanded again after such a restore |
| Send the last lists seen in force, and let the gateways serve | The same, if the newer folders were copied out and no command has run since |
| **Send those, and if the folder has newer ones, leave the gateways waiting for `apply`** (kept) | Only the operator knows, and the plant's files are where that is said |

**Fix:** every command that reads or writes the gateways' lists records the newest in `lists.in-force`, with a copy outside the state folder.
**Also found:** the manual said that `apply` reaches restored gateways, but it first waited for them to serve it as a client. It now greets them first.
`renew plant-key` had the fault too, with no restore: it wrote the edit into the devices' files that it asks to have copied, and did not wait for a device that the edit removed. It now asks for `apply` first.
**Cost:** between the greeting and the rollout of that `apply`, the older lists are in force. A device whose row is put back gets a new key, as after any removal. A state folder of an earlier release has no record until a command has reached its gateways.
**Tests:** `test_gateways_that_are_all_restored_get_no_lists_that_were_never_in_force`, `test_apply_settles_which_lists_*` and `test_the_plant_key_is_not_renewed_over_*`.
