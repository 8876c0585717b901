# MQTT left `admitted` retained after its death, and a stalled broker passes on old `good` readings

Known from the bridge's own tests, and shown again by the connectors' tester, a model.

## Retained `admitted`: fixed
**Cause.** Every status was retained for 4 s, so a subscriber that came after the bridge's death was told `admitted`.

**Fix.** `admitted` is never retained. The retained status before it is sent once more, as no longer valid and with the shortest life that MQTT has, 1 s. An empty message would clear that at once, but every subscriber would get it, and fail to parse it.
A first fix retained the admission itself for that second, so a bridge that died just then still left a promise.

**Cost.** A new subscriber waits up to 2 s for an admitted flow's status, and may meanwhile see the ended one. Each admission takes one more message.

**Test.** `MqttPublisher.LeavesNoPromiseWithTheBroker`, and `test_retained_status_does_not_outlive_the_bridge`.

## Old readings: fixed but for those on their way as the stall begins
`quality` is fixed when the bytes leave the bridge, and a broker counts expiry from when it reads them. I tried four ways with a hand-written client against mosquitto 2.0.11, frozen for 2.6 s, with messages that expire after 1 s. One run each:

| way | old messages passed on |
|---|---|
| QoS 0 | 6 of 6 |
| reset the connection on noticing the stall | 6 of 6: Linux still gives the broker what it had received |
| reset it, and connect again under the same client id | 2 of 6 |
| QoS 2, frozen before the broker read them, and never released | 0 of 6 |
| QoS 2, frozen between the broker's receipt and the release | 0 of 1, and 1 of 1 after a stall of 0.1 s |

We had guessed that QoS 2 only moves the stall to the last packet. With mosquitto that is wrong: expiry counts from the first packet, and nothing is passed on before the last. It is not built, for three reasons. libmosquitto releases each message by itself, so the bridge would have to drop its connection at every lag of 0.3 s, which fires its will and loses the changes of status that wait. Each reading would take four packets, with 20 in flight by mosquitto's default. And MQTT lets a broker pass a message on at the first packet, and bounds no stall between the broker and a subscriber, so subscribers need `valid_until_ms` all the same.

**Fix.** The bridge makes the first half of QoS 2 by itself. A message waits in an `Outbox` until the broker has answered a probe that was sent after it, and its quality is judged then. So nothing that is read after a stall has begun goes out as `good` once it is old, however short the stall.
The test saw 4 old readings before, from 67 to 267 ms into the stall, and none after.

**Cost.** Each message is later by a round trip to the broker and up to 20 ms. A stall of over 250 ms now costs the readings of its first 250 ms too. A reading that outlives `period_ms` + `deadline_ms` on a long route says `stale`, where it said `good`. A tester measured 1 ms more on loopback. With 100 ms each way, readings were 334 ms old for 126, and all 99 of a 50 ms sensor with D = 120 ms were `stale`.

**Still open.** A stall that begins between the answer and the broker's reading of what that let go passes those readings on, which are 10 ms of the plant's. QoS 2 would catch these after a stall that outlasts their expiry, which is in whole seconds. No design catches a shorter one.

**Tests.** `test_no_reading_that_a_stalled_broker_held_says_good` and `MqttOutbox.*`. Expected to fail: `test_known_issue_readings_on_their_way_as_a_stall_begins_say_good`.
