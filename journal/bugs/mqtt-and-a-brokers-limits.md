# The MQTT bridge misread three of a broker's settings

**Found by** the clients' tester, a model.

**Showed:** under `allow_zero_length_clientid false` it exited with "Unspecified error". Under `max_packet_size` it called the broker too slow. Under `message_size_limit` it said "0 dropped" while the broker discarded its readings.
**Cause:** it asked the broker for a name, and took every drop on a live link for lag. MQTT has no answer to a message at QoS 0, and mosquitto does not announce `message_size_limit`.
**Fix:** it brings a name of its own, and names the limit on packets.
**Open:** the third. The bridge's last line now says "sent to the broker, which does not say what it passes on", which is true but finds nothing.
Two ways to find out were tried with a small client of libmosquitto, against mosquitto 2.0.11. Neither went into the bridge.

| way | it showed | why not |
|---|---|---|
| Some messages at QoS 1 | An oversize one is answered with reason 149, so this does find it | One that was published as the link broke reached a subscriber after the reconnection 4 s later, though its life was 2 s. A new client for each connection should stop that. But the broker also kept one for a subscriber with a session, and gave it over a second late, where it kept none at QoS 0. Both are an old `good`, which is worse than this bug |
| Subscribing to its own topics | Under an access list that lets the bridge only write, the subscription is granted and nothing comes back, while subscribers get the message | That sound set-up looks just like a broker that discards everything |

A padded probe on a topic of its own was not tried. It would reach subscribers of `PREFIX/#`, and would tell nothing of an access list's rules for the real topics.

**Tests:** `Mqtt.test_a_broker_that_gives_out_no_names_and_takes_only_small_packets_is_named`; expected to fail, `Mqtt.test_known_issue_messages_that_the_broker_discards_count_as_dropped`.
