# A power cut emptied a client's note of added gateways

**Found by** a model that cut the power of live plants.

**Showed:** a controller whose first gateways had all been replaced could not find the plant.
**Cause:** `added-gateways.toml` was replaced without a sync.
**Fix:** it is synced, on a thread, so that the disk holds up no reading. Of the other writes without a sync, `.note`, `dialled` and `place` are hints that a start can do without.
**Cost:** One more sync whenever a client learns of a gateway.
**Test:** `test_a_clients_note_of_added_gateways_is_on_the_disk`.
