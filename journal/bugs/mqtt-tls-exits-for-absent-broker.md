# With TLS, the MQTT bridge did not wait for its broker

Found by the connectors' tester, a model.

**How it showed.** Behind a forwarder that accepts and hangs up, it exited with 3.

**Cause.** Every TLS error was final.

**Fix.** Only a refused certificate is. The authority's file is checked beforehand, since libmosquitto gives the same error for a bad one.

**Cost.** With `--ca-file` on a port that has no TLS, it waits and says so, where it exited.

**Test.** `test_mqtt_return.py`.
