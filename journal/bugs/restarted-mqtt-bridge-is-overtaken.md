# A restarted MQTT bridge was overtaken by its old connection

**Found by** the tester of old leads, a model.

**Showed:** after a restart during a stall, older readings came after newer ones, and then `closed` and `{"online":false}` for a bridge that ran.
**Cause:** each process drew a new client id, so the broker kept the old connection.
**Fix:** the id follows from the prefix, and the broker ends the old connection first.
**Cost:** two bridges of one plant with one prefix, which the manual has always warned of, now keep ending each other's connection.
**Test:** `test_mqtt.py`, `test_a_bridge_that_is_started_again_is_not_overtaken_by_its_old_connection`.
