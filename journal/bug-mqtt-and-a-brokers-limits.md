# The MQTT bridge misread three of a broker's settings

**Found by** the clients' tester, a model.

**Showed:** under `allow_zero_length_clientid false` it exited with "Unspecified error". Under `max_packet_size` it called the broker too slow. Under `message_size_limit` it said "0 dropped" while the broker discarded its readings.
**Cause:** it asked the broker for a name, and took every drop on a live link for lag. MQTT has no answer to a message at QoS 0, and mosquitto does not announce `message_size_limit`.
**Fix:** it brings a name of its own, and names the limit on packets.
**Open:** the third. QoS 1 would get an answer, but libmosquitto sends such a message again after a reconnection, so an old `good` or `admitted` could come late. A padded probe would reach subscribers. Neither was built.
**Tests:** `Mqtt.test_a_broker_that_gives_out_no_names_and_takes_only_small_packets_is_named`; expected to fail, `Mqtt.test_known_issue_messages_that_the_broker_discards_count_as_dropped`.
