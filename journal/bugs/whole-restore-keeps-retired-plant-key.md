# Gateways that were restored with the state folder kept a retired plant key

**Found by** a tester of the operator's tools, a model.

**Showed:** with the gateways started first, `renew`, `provision` and `apply` all succeeded. Every real device was cut off, and one with the retired key was heard.
**Cause:** gateways that answered were taken for witnesses, so the record of renewals was not read.
**Fix and cost:** as for [their lists](restore-all-revives-revoked-device.md).
**Test:** `test_gateways_that_are_restored_with_the_state_folder_get_the_recorded_keys`.
