# With TLS, the MQTT bridge spun while its broker was away

Found by the connectors' tester, a model.

**How it showed.** It took most of a core, and came back seconds late.

**Cause.** The handshake began on a socket whose connection was then refused, and libmosquitto took that for "try again" until the keep-alive ended.

**Fix.** The handshake begins only on a connected socket, and turns without a connection are 5 ms apart.

**Cost.** None.

**Test.** `test_mqtt_return.py`.
