# Gateways used a new plant key before they had stored the switch

**Found by** a model that cut the power of live plants.

**Showed:** `renew plant-key` and the gateways were killed within a second of the switch. Every valve then stayed in fail-safe until `renew` was run again.
**Cause:** a gateway sealed with the new key at once, and stored that at its next tally. A device drops its old key 8 s after the first such message, and the gateways came back with the old one.
**Fix:** `renew` first has the switch only stored, and puts it in force once a majority has it. Letting the gateways count among themselves was not built: one that had missed the switch could not follow its only running peer.
**Left:** a gateway that restarts uses what it has stored, and tells its peers. If it alone had stored the switch, and dies again before they have, the valves wait for it or for `renew`. Gateways of 0.3.0 switch at once.
**Cost:** a renewal takes up to 2 s longer.
**Test:** `test_a_switch_of_keys_that_no_majority_has_stored_leaves_the_valves_their_old_key`.
