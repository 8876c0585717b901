# The MQTT bridge never came back to a name with two addresses

Found by the connectors' tester, a model.

**How it showed.** After one restart of a broker at `localhost`, nothing was published again.

**Cause.** `mosquitto_reconnect_async` tries only the first address.

**Fix.** It uses the blocking call, which tries them all. That would wait minutes for a host that is off, so a plain connection with a time limit goes first.

**Cost.** The broker logs one empty connection at each return.

**Test.** `test_mqtt_return.py`.
