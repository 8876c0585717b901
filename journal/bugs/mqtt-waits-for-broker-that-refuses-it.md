# The MQTT bridge waited for good for a broker that demands a client certificate

Found by the tester of clients and connectors, a model.

**Cause.** Under TLS 1.3 that refusal is an alert after the handshake, which libmosquitto returns as a lost connection.

**Fix.** The bridge finds the alert in libmosquitto's log, names it, and exits with 3. A broker with only TLS 1.2 sends an alert that names no cause, and was at first still waited for. No retry mends that alert either, so the bridge now ends on it too, and names both likely causes.

**Test.** `test_mqtt.py`, `test_a_broker_*demands_a_client_certificate_is_named`.
