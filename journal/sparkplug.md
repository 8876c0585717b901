# Sparkplug B, with gaps filled from history

## The problem

In a trial as a new user, a Sparkplug listener heard nothing, and a broker's outage of 10 s lost 41 readings of one flow, which the gateways had stored. The plain bridge drops what a broker can't take, since an old value is useless to a loop. A historian wants every row.

Sparkplug 3.0 sends data at QoS 0 in a clean session, and a host acknowledges nothing. So no edge node can know exactly what its host has. The design question is how small the doubt can be made, and which way to err. This one errs towards repeats.

## Options for filling gaps

None but the last was built, so the others have reasons and no numbers.

| option | verdict |
|---|---|
| A queue on the bridge's disk, as most edge nodes have | The gateways hold every row twice already, and a queue knows nothing of the time for which the bridge itself was down |
| Publish only what the follower of history gives | One source and no bookkeeping, but every value would be 3 s old |
| After each outage, export that span | It needs a rule for each kind of gap: broker, host, bridge, a stall, a cut from the gateways. Rows that are stored late are missed |
| **Follow history all the while, and send what did not go live** | **Kept.** One rule covers every gap. The state is a cursor, and the serials that were sent beyond it: about 3 s of them, mostly one run for each flow |

The cost is a second client of the gateways, which reads every row again.

## What a broker has had

A broker answers an UNSUBSCRIBE in its turn, which the plain bridge already used as a probe. Here one follows each batch, and the next batch waits for the answer. So a broken connection leaves one batch in doubt, however long the broker had been frozen, and a narrow link paces the bridge.

A host can die unseen for 1.5 times its keep-alive, while the broker goes on answering. The node keeps a bookmark for each second, and goes back 45 s whenever the host's session ends. The place file has that session and that bookmark.

Two economies were tried first, and each lost rows. One believed that a host which takes its leave has missed nothing, but Tahu's unsubscribes first: 18 of 643 rows.
The other went back only if the broker still answered after a will, since mosquitto sends every will as it shuts down. That lost 60 of 324 when the bridge's own connection was down. A repeated row is the lesser harm.

A retained `STATE` proves nothing, since a broker may restore it after a power cut and has no will to send then. So what is sent on its word stays in doubt until the broker tells of that session's end. A new session with no end before it brings all of that again.
The doubt is carried over to the next connection only from one that lasted under an hour. Otherwise each outage of a broker would repeat all since the one before.
Rows are therefore still lost if a dead host's `STATE` stands for over an hour, and the bridge's connection then ends before the host is back.

A request for a rebirth does not go back: any host may ask at any time, and one that is overloaded would get more load for it.

## Smaller decisions

| question | answer |
|---|---|
| A Sparkplug device for each transmitter? | No. Each reading would be a message of its own, the 8-bit sequence number would wrap 50 times a second in an alarm, and a dead device may publish no history. Status is a metric, and staleness a quality |
| The date of a change that no reading brings | The present less D. A reading that is still on its way is never older, so a flow's timestamps rise, and no sample time is altered |
| `uint32` | Decoders look for it in different fields, so it is an Int64 |
| A command's age | A broker that has stalled passes old commands on, so the payload's timestamp must be within 2 s. D counts from the bridge's reception, as in Modbus |
| Protocol Buffers | protozero, which was a dependency already. The field numbers were checked against the decoder of npm's sparkplug-payload, and the rules against the specification's list of requirements. Its conformance kit was not run |

## At Marrowind's rate

`tools/complex_bench.py run --areas 1 --seconds 100 --alarm-sensors 357 --no-faults` gave six real gateways, 2,580 flows and 12,641 messages a second. The bridge, mosquitto and a subscriber that wrote every message down ran beside it. The broker was killed for 20 s.
It is one run, on six cores that other work had overloaded: the bench's own controllers missed 0.9% of their deadlines.

| | |
|---|---|
| stored readings that the subscriber lacked, or got twice | 0 and 0, of 806,471 |
| gaps in the sequence numbers | 0 |
| the gap was filled after | 15 s, at 20,000 rows a second beside 12,000 live |
| the bridge's processor time | 0.39 of a core, 0.52 to 0.56 during and after the filling, and 0.18 with no broker |
| its memory | 116 MB, and 159 MB after the filling |
| from sample to subscriber | median 70 ms, p99 264 ms |
| a birth; a reading | 620 kB; 76 bytes, against 180 in the plain bridge |

While the machine stalled, up to 7,000 readings a second were too old to go live, and came as history. The follower's cost to the gateways was lost in the noise: 1.76 cores without the bridge, and 1.60 to 2.80 with it.
The limit on filling is the chosen pace. With it, an hour of alarm takes 37 minutes to fill.

## The trial

A model that had not written this used it from the manual for about five minutes of faults: kills and freezes of the broker, the bridge, the host and gateways, `apply`, a limited credential, seven bad writes and nine bad options. Lasting flows missed no serial. It found two faults, both mended:

- A flow that was removed while the bridge was down lost its last 19 rows without a word, since a birth had no metric for them. Such a flow is now born again when its rows turn up.
- Two bridges of one name shared the place file, and threw each other off the broker for ever. The file is now locked.

## Limits

- A broker that discards a message after it has read it, for an access rule or a slow host, still answers the probe. Subscribing to its own data would show the first, at twice the traffic.
- A repeat's timestamp is the gateways', and the live one's the bridge's, so only `serial` shows that they are one row.
- A birth must cross the link within the keep-alive's 10 s, which for Marrowind takes about 0.5 Mbit/s. That is calculated, and was not tried.
- It knows one broker, and does not walk a list of them.
