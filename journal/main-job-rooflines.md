# The main job's goals, their rooflines, and where the gaps go

**Every goal for the alarm on uneven sites, with few radios and a lossy air, is missed.** None is beyond what the air could carry. For each, this gives the best that was measured, the roofline and what takes the rest.

## The goals

Cells with three figures are the promised share, that of priority 0, and the share of loops held. "0.4.0" has the range of the scoreboard's unused draws 51 to 53, and 779c9f2a the mean of the same runs. No run broke a promise.

| | goal | 779c9f2a | 0.4.0 | air's roofline (computed) | prototype (measured) |
|---|---|---|---|---|---|
| the scoreboard's means | 0.92 / 0.985 / 0.85 | 0.86 / 0.970 / 0.76 | 0.891 to 0.901 / 0.962 to 0.987 / 0.81 to 0.85 | not worked out for faults or `any` | |
| `works`, 2 radios, each draw's mean | 0.95 / 0.99 / 0.90 | 0.79 / 0.966 / 0.59 | 0.86 to 0.92 / 0.988 to 0.999 / 0.83 to 0.88 | 1: twice the load | 0.967 |
| `lossy`, mean | 0.85 | 0.56 | 0.82 to 0.83 | 1: 1.75 to 7 times the load | |
| in it, Marrowind with 8 radios | 0.95 | 0.64 | 0.934 to 0.957 | 1: 5.5 times the load | 0.952 |
| in it, Marrowind with 2 radios | 0.55 | 0.13 | 0.46 to 0.48 | 1: 1.75 times the load | 0.605; 0.92 to 0.95 on time for `first` |
| Marrowind, 1 radio | 0.70 | 0.25 | 0.47 to 0.48 | about 0.8 with polls; 1.08 times the load with no overhead | 0.90 on time |
| Marrowind's peak, a second | 45,000 | 41,500 | 42,200 | 79,000; about 85,000 with merged tags | |
| at twice that load, of the peak | 90% | 66% | 81% | 100% | |

The best single runs on those draws are 0.926 for `works` with two radios, and 0.957 for lossy Marrowind, which meets its goal on one draw of three. Lossy Marrowind with two radios had 0.511 on another seed.

## How the rooflines are worked out

**Air.** A full frame with a bare acknowledgement takes 4.992 ms and holds 856 bits of messages, or 824 if their tags are merged into one. A reading takes 62 bits and its payload, or 32 fewer when merged. A command takes 0.48 ms of a gateway's radio.
A tenth of frames lost leaves 0.81 of the tries answered, so it takes 19% off each limit. The prototype's program `roof` computes three limits from a plant's own lists and links. These are multiples of the alarm's load:

| | gateways' radios; with merged tags | relays' time, as a maximum flow | spectrum of the last two hops |
|---|---|---|---|
| Marrowind, 8 radios | 6.4; 8.6 | 28 | 6.8 |
| the same, when every pressure sensor bursts (23,400 a second) | 3.4; 4.7 | 15 | 3.7 |
| Marrowind, 2 radios | 1.6; 2.2 | 22 | 6.7 |
| Marrowind, 1 radio | 0.79; 1.08 | 20 | 6.7 |
| `works` 4301 and 4302, 2 radios | 1.5; 2.0 | 8 to 9 | 6.2 |
| `hall` 4301, `overload` | 0.96; 1.14 | 6.2 | 2.4 |
| lossy: Marrowind, 8 radios | 5.2; 7.0 | 23 | 5.5 |
| lossy: Marrowind, 2 radios | 1.3; 1.75 | 18 | 5.4 |
| lossy: `works` 4301 | 5.0; 6.6 | 8.8 | 5.1 |
| lossy: `hall`, `rack`, `yard` and `skid` 4301 | 2.7 to 6.0; 3.7 to 7.8 | 6.6 to 34 | 9.1 to 14 |

They assume full frames, perfect balance and no collisions, and count little for heartbeats and receipts, which are a quarter or more of the bits in a `hall` or a `skid`. They know nothing of deadlines. So no design will reach them.
[The figure for polls](mesh-polls.md#what-stands-in-the-way-of-070) counts each exchange's overhead too.

**Deadlines under loss.** A try arrives nine times in ten, and with one appointment a cycle each failure costs 33 ms. A reading with D = 120 ms and a planned way of about 45 ms can bear two. The number of failures is negative binomial:

| hops | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|
| more than two failures | 1.6% | 2.6% | 3.8% | 5.3% | 7.0% |
| more than one, as when a full slot has cost a cycle | 8.2% | 11% | 15% | 19% | 23% |

So q = 0.95 holds up to six hops, and only with no queue and no collision. `works` has five on average. Second appointments and windows shorten a setback, but [a full gateway and a busy first ring have no time for them](mesh-plans-for-loss.md).
This, and not the air, is what binds the lossy rows with many hops or few radios.

**The prototypes** are throwaway programs on the same radio model, from the studies that came before this design. They are no rooflines, and were not run again. They have no bound to keep, get their survey and marks for free, lose frames only from 4 s into the alarm, and were not audited.
The plain figures are those of `merged`, the design that was built, in means of three runs of 20 s. `first` was scored by messages on time, in one run of 15 s. Under loss `merged` has 0.90 on `works`, and the product 0.67 to 0.82.

## Where the gaps go

One audited run each, on draw 65 with seed 66, at 9a46317a. Figures are points of all messages. Those that were not promised are put down to the cause that began their flow's spell out of `admitted`, with the part that was on time all the same in brackets.

| | share | promised and missed | marked for misses or a weak link | shed | never admitted | other |
|---|---|---|---|---|---|---|
| `works`, 2 radios | 89.0 | 0.7 | 5.7 (2.9) | 2.2 (0.3) | 2.2 (0.8) | 0.2 |
| lossy Marrowind, 8 radios | 94.5 | 0.9 | 3.6 (2.5) | 0.3 (0.1) | 0.4 (0.3) | 0.3 |
| lossy Marrowind, 2 radios | 51.1 | 1.9 | 19.9 (10.1) | 8.7 (1.4) | 14.8 (4.7) | 3.6 |
| lossy `works` | 68.7 | 1.4 | 15.3 (9.0) | 2.4 (0.7) | 11.6 (4.6) | 0.6 |
| lossy `skid` | 58.5 | 1.0 | 35.8 (27.0) | 2.3 (1.1) | 2.0 (1.4) | 0.4 |
| Marrowind, 1 radio | 46.7 | 1.3 | 17.4 (5.1) | 14.0 (1.0) | 19.1 (2.1) | 1.5 |
| `hall`, `overload` | 39.1 | 1.1 | 19.1 (4.5) | 36.6 (2.2) | 0.3 (0.1) | 3.7 |
| Marrowind at its peak | 86.3 | 1.1 | 11.8 (6.5) | 0.7 (0.3) | 0 | 0 |
| at twice that load | 35.6 | 2.2 | 43.2 (10.6) | 14.4 (1.1) | 0.2 | 4.4 |

- **The means** lack 10.3 points. The twelve sites of `any` have 3.9 of them, `hall`'s overload 1.9, Marrowind with one radio 1.7, `herd` 0.8 and `works` with two radios 0.7.
- **A flow is promised whole or not at all.** Under loss, a few misses beyond q cost all of a flow's messages: lossy `skid` has 88% on time. Those marks are mostly right (see below), so the cure is fewer misses.
- **With two radios** the gateways have room on average. Earlier traces found [uneven first rings](mesh-first-ring.md) and [commands that pre-empt](mesh-command-windows.md). They were not repeated.
- **With one radio** only 55% arrive, so the loss is in the mesh. Its answers to polls were [about 0.7 full](mesh-polls.md#what-stands-in-the-way-of-070) when last traced.
- **At twice the peak's load** the mesh delivers 45,800 a second on time, and 45,500 at the peak. So the whole fall is in messages that arrive for flows that were marked, mostly for misses. An earlier trace put those in [the overload's first second](mesh-even-loss.md#an-overloads-first-second).

[A screen of some forty small rules](mesh-screening-rules.md) gained under a point in all. What is left needs other designs: a retry within a slot, plans from measured rates, and a level of shedding that the gateway sets.

## Marrowind's peak

Eight radios, 20 s of `full-alarm` with `min_period_ms` lowered to the alarm's period, seed 66, one run each.

| period, ms | 25 | 23 | 20 | 12.5 | 11.5 |
|---|---|---|---|---|---|
| offered a second | 45,100 | 48,900 | 56,000 | 88,600 | 96,200 |
| promised and on time | 41,800 | **42,200** | 39,500 | 32,300 | 34,300 |
| priority 0 | 1.000 | 0.997 | 0.954 | 0.925 | 0.893 |
| loops of 40 | 39 | 33 | 23 | 16 | 14 |
| 779c9f2a, promised and on time | 41,500 | | | 27,200 | |

So the peak has hardly moved, and the gain is beyond it. At 88,600 a second, where 779c9f2a keeps 66% of its best, 0.4.0 keeps 77%. The last two columns show the noise: the higher load did better.

## Wrong admissions, and chatter

Twenty whole alarms on draw 65, the same for both versions. Eleven are clean: the four small kinds, six of `any` and `works` with two radios. Seven are the group `lossy`, and the others `hall`'s overload and Marrowind with one radio.
The shares are those of `tools/needless_marks.py`, without its second run of forced flows. So they leave out flows that miss only because they are held out. The aim is under 2% for each.

| | 779c9f2a | 0.4.0 |
|---|---|---|
| mean share | 0.718 | 0.843 |
| held out but met: mean; runs over 2% | 1.0%; 2 | 0.8%; 1 |
| promised but missed: mean; runs over 2% | 1.3%; 6 | 1.4%; 5 |
| flows that chatter, in all | 863 | 587 |

The one needless run is `any` 6504, with 3.9%. False admissions are over the aim on Marrowind with one radio (4.1%), `any` 6502 (3.0%), and under loss on Marrowind with two radios (7.0%), `skid` (3.5%) and `works` (2.9%).
No more flows chatter than before in 19 of the runs. **With one radio, Marrowind has 126 for 29.** Why was not traced.
