# Clients never reach a gateway that a start of the plant has added

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** they called it `lost`, and in one run of two lost two sensors.
**Cause:** only `apply` puts its address into the lists.
**Fix:** none yet. `provision` should too.
**Cost:** None.
**Test:** `test_known_issue_an_old_client_finds_a_gateway_that_a_start_has_added`.
