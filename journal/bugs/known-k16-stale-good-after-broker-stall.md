# MQTT left `admitted` retained after its death, and a stalled broker passes on old `good` readings

Known from the bridge's own tests, and shown again by the connectors' tester, a model.

## Retained `admitted`: fixed
**Cause.** Every status was retained for 4 s, so a subscriber that came after the bridge's death was told `admitted`.

**Fix.** `admitted` is never retained. The retained status before it is sent once more, as no longer valid and with the shortest life that MQTT has, 1 s. An empty message would clear that at once, but every subscriber would get it, and fail to parse it.
A first fix retained the admission itself for that second, so a bridge that died just then still left a promise.

**Cost.** A new subscriber waits up to 2 s for an admitted flow's status, and may meanwhile see the ended one. Each admission takes one more message.

**Test.** `MqttPublisher.LeavesNoPromiseWithTheBroker`, and `test_retained_status_does_not_outlive_the_bridge`.

## Old readings: open
`quality` is fixed when the bytes leave the bridge, and a broker counts expiry from when it reads them. I tried four ways with a hand-written client against mosquitto 2.0.11, frozen for 2.6 s, with messages that expire after 1 s. One run each:

| way | old messages passed on |
|---|---|
| QoS 0, as today | 6 of 6 |
| reset the connection on noticing the stall | 6 of 6: Linux still gives the broker what it had received |
| reset it, and connect again under the same client id | 2 of 6 |
| QoS 2, frozen before the broker read them, and never released | 0 of 6 |
| QoS 2, frozen between the broker's receipt and the release | 0 of 1, and 1 of 1 after a stall of 0.1 s |

We had guessed that QoS 2 only moves the stall to the last packet. With mosquitto that is wrong: expiry counts from the first packet, and nothing is passed on before the last. It is not built, for three reasons. libmosquitto releases each message by itself, so the bridge would have to drop its connection at every lag of 0.3 s, which fires its will and loses the changes of status that wait. Each reading would take four packets, with 20 in flight by mosquitto's default. And MQTT lets a broker pass a message on at the first packet, and bounds no stall between the broker and a subscriber, so subscribers need `valid_until_ms` all the same.

**Test.** `test_known_issue_no_reading_that_a_stalled_broker_held_says_good`, expected to fail.
