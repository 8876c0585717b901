# The MQTT bridge went on trusting an authority that had left `--ca-file`

**Found by** the tools' tester, a model. After the file was replaced, a broker with a certificate of the old authority still got the readings.

**Cause:** libmosquitto adds the file to one store at each connection.
**Fix:** the bridge empties that store before each. A context of the bridge's own was tried first, but with one, libmosquitto's check of a numeric address always fails.
**Cost:** none. A connection that is open stays so.
**Test:** `Mqtt.test_an_authority_that_has_left_the_file_is_trusted_no_longer`.
