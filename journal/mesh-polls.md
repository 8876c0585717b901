# Polls for a lone radio

**The problem.** With one radio a gateway, Marrowind promised 0.38 of its messages, and a `skid` 0.68. The radio kept gaps for its valves at their fastest,
which left four slots a cycle on Marrowind and two on a skid ([the earlier ledger](mesh-one-radio.md)).

**How it was measured.** Alarms of 20 s after a cold start, one audited run of each layout, given as share / priority 0 / loops held. A *cut* has 860 devices and two of Marrowind's
gateways. Any change moves one run by about 0.03, and a skid's priority 0 by 0.05, so only means and large steps tell. A temporary trace followed every try at the gateways.

## Where a lone radio's share went

On a cut, each of the four relays carried about 7 messages a frame, where 11 fit. The share is a product of many factors, each about 0.9: frames that arrive, whole messages in a frame,
the fill that shedding allows, its rule for lateness, and the steps between ranks. Of the frames to gateways, 7% failed, nearly all because a relay's long acknowledgement of a command overran the gap.
Leaving room for it made commands pre-empt, and gained nothing (0.358 for 0.359 on two cuts).

## The design

| part | what it does |
|---|---|
| span | Each child of the gateway keeps 12 to 20 ms of the cycle free, and listens there. Spans overlap. The plan's appointment is the span's last turn, so bounds, shedding and links' health need no new rule |
| grid | Polls begin only at every tenth tick, on one channel for each fifth of the cycle. So a child listens in ordinary windows, and so do the relays of commands, at the same ticks |
| poll | Five bytes: the answer's longest size, and a tag over the child and the tick. It is a frame of its own, or rides in a frame of commands, which the child overhears |
| answer | An ordinary data frame with an ordinary acknowledgement. Two bits that name the next channel elsewhere say how much is left |
| poller | Takes the child whose poll is worth most: unserved spans first, then urgent leftovers. A failure is asked for again at once |

The forwarding rule is untouched: each answer and each frame of commands is packed by the same code, at its true time. A command's wait for an exchange counts in its hop's meter.
A child that has two spans in a row without a poll counts a failed try, so a dead gateway breaks its links one cycle later than with slots.

## Each step's gain

| added in turn | three cuts | `skid` 1 and 2, `any` 7 |
|---|---|---|
| fixed slots | 0.37 / 0.99 / 0.7 | 0.64 / 0.94 / 0.10 |
| polls, with five children, and tags left merged in short answers | 0.42 / 1.00 / 0.62 | 0.79 / 0.83 / 0.28 |
| the answer waits for a long acknowledgement only where one is likely | 0.47 / 0.95 / 0.72 | 0.84 / 0.86 / 0.28 |
| commands with 30 ms of slack let a poll go first | 0.49 / 1.00 / 0.87 | |
| routes are priced for 0.6 of the radio, so more relays take commands | 0.44 on two cuts | 0.94 / 0.94 / 0.66 |
| as kept: that price follows the load of readings | 0.50 / 0.99 / 0.90 | 0.93 / 0.96 / 0.74 |

With the other changes of the same hours, those cuts have 0.52 / 1.00 / 1.00, and `skid` 1 and 2 with `any` 3, 7 and 11 have 0.95 / 0.98 / 0.85, for 0.62 / 0.90 / 0.09 with slots before them.
**These are the layouts that were tuned on.** Marrowind's whole alarm, which was not, has 0.504 / 0.994 / 0.78 in one run, with 117 flows that chatter. It had 0.382 / 0.993 / 0.10, on another seed.

Without riding, two cuts had 0.29 for 0.37, in an earlier set with the alarm 15 s sooner. With a tenth of all frames lost, `skid` 1 went from 0.17 / 0.28 to between 0.31 and 0.46, with priority 0 at about 0.4.

## Where polls lose

| one radio | fixed slots | polls |
|---|---|---|
| `hall` 2, `any` 4 and 8 | 0.92, 0.78, 0.96 | 0.87, 0.77, 0.93 |
| `any` 1, 2, 5, 6 and 10 | 0.92, 0.78, 0.79, 0.62, 0.98 | 0.94, 0.77, 0.77, 0.70, 0.96 |
| `rack` 1 and `yard` 1, lossy | 0.77, 0.76 | 0.69, 0.48 |

These have few commands, so they already had five slots. An exchange takes 60 ticks where a slot takes 51, and a span takes half of a relay's time from its children.
Hence the rule, which has no constant of its own: **a lone radio polls if gaps for commands would cost it a slot.** That is about 20 valves at ten commands a second.

The rule does not look at the band. A plant of 90 devices and two polling gateways, on four layouts with three channels, had 0.82 for 0.93 with the earlier build's slots. On three layouts with two channels it had 0.60 for 0.56.
The cause was not traced. An idle child is polled in every cycle, where an appointment rests, and two gateways that are planned apart may poll on one channel at once.
With one channel, or at 100 kbit/s, that plant is overloaded either way (0.03 and 0.05, for 0.07 and 0.08). With 64-byte payloads it has 0.51 for 0.24, and with hosts that are 600 µs late 0.9995.

## What failed, and wrong guesses

| tried | result |
|---|---|
| Six children, or four | Six have a fifth of their spans passed over: 0.37 on two cuts, for 0.40 with five. Four were no better than five on 17 sites |
| The same on three cuts, as kept | Four, five and six children have 0.46, 0.52 and 0.43 |
| No further poll for a child that has only repeats left | With 1% of frames damaged, two skids had 0.22 for 0.23. Slots had 0.19 on the first |
| Never waiting for a long acknowledgement | It collides with the answer: 0.35 for 0.40 |
| Relays that count on 1.2 frames a cycle, or on 0.9 | 0.33 for 0.40; and within the noise |
| No rule for lateness in shedding | 0.40 for 0.42, and fewer loops |
| Commands that let polls go first from 23 ms of slack | The cuts gain 0.04, and priority 0 falls as low as 0.74 |
| A child that has missed one span goes before commands | Skids' priority 0 fell by about 0.04. With no such rule a flood of commands starves its own receipts, so it takes two spans |
| Polls without a tag, like a bare acknowledgement | The swarm's checker refused them, rightly: anyone could have spent a relay's time |

I expected the gain on Marrowind, from evening out its relays. It is far larger on skids, where the gaps had been sized for a load that seldom comes.

## What stands in the way of 0.70

A cycle has 330 ticks. Marrowind's commands take about 45 of them, and each exchange has 25 of overhead and 5 of rounding to the grid. That leaves about 4.6 full frames, or a share of about 0.8 if all were full and on time.
They are about 0.7 full, since shedding at each relay keeps a margin that pooling should make needless. A level that the gateway sets from its own load is the next step.
Acknowledging an answer in the next poll would add about 5% (worked out), and was not built.

Polls on one of two radios were not tried. A late gateway's annexed cell avoids only the last turn of its neighbours' spans, on their first channel.

## Trials

A model that had not written the code tried faults on a skid. With 14 relays beside a gateway dead, the share went from 0.50 to 0.66. With one gateway off and another paused it went from 0.67 to 0.83,
and with a power dip from 0.65 to 0.84. No promise broke. It found that a command's wait for an exchange was missing from the meter.

**A cost: devices beside a polling gateway can be slower to return.** After a power cut of the six nearest, some flow was still short 12 s later in 5 of 51 runs of a small plant, and in 2 with slots.
Contention's frames need a few quiet milliseconds, so polls now pause when a gateway is called, and yield to its own parcels. That hardly changed the rate (4 of 31 before).
In the two runs that were traced, requests reached the gateway, and the answers were slow. Why was not found.

With polls forced on every gateway, and every gateway cut to one radio, 48 of 50 swarm seeds passed. In the other two a flow on a long path was slow to return, and both pass with slots.
One live run of 92 nodes, on a busy host, had 0.995 / 0.982 with polls and 0.999 / 1.000 with slots. The simulator gives it 1.000 either way.
