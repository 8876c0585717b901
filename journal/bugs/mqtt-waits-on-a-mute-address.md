# The MQTT bridge never got past an address that accepts and says nothing

**Found by** a tester, a model.

**Showed:** it tried the name's first address for ever, while the broker listened at the second (K37).
**Cause:** libmosquitto moves to the next address only if TCP fails.
**Fix:** the bridge resolves the name and gives each address its turn. The library would then check the certificate against the address, so OpenSSL checks and sends the name instead. `mosquitto_tls_insecure_set` did not do: with a context of the caller's, 2.0.11's own check refused every certificate.
**Cost:** 5 s for each mute address.
**Test:** `test_a_first_address_that_accepts_and_says_nothing_does_not_hide_the_second`, `test_it_asks_for_the_broker_by_name_though_it_connects_by_address`.
