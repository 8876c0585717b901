# Gateways used a new plant key before they had stored the switch

**Found by** a model that cut the power of live plants.

**Showed:** `renew plant-key` and the gateways were killed within a second of the switch. Every valve then stayed in fail-safe until `renew` was run again.
**Cause:** a gateway sealed with the new key at once, and stored that at its next tally. A device drops its old key 8 s after the first such message, and the gateways came back with the old one.
**Fix:** a gateway only stores a switch, whoever gives it, and tells its peers when it has. They store it too, and each puts it in force once a majority has, or a peer has it in force.
One that finds the switch in its folder needs only half of the gateways, which still meet every majority. Otherwise two of four could not command the valves after a restart.
The first fix had `renew` do the counting. That left every other way in: a restart, and any command that passed on the state folder's keys.
**Left:** gateways of 0.3.0 switch at once.
**Cost:** one more message between gateways. A renewal takes up to 2 s longer, and so can the first command after all gateways have restarted in that step.
**Test:** `test_a_switch_of_keys_that_no_majority_has_stored_leaves_the_valves_their_old_key`, `test_so_does_one_that_its_only_holder_restarts_with` and `test_the_gateways_finish_a_switch_of_keys_that_one_has_stored`.
