# The necks of an uneven site

**Choice: keep the tree of prices, and make every change to an appointment lossless.** An appointment has a spare channel that needs no agreement, takes one of six slots, and is moved by its parent's order.
`works` `alarm` went from 0.76 to 0.955 by site to 0.90 to 0.95, cold. The targets, 0.93 cold on every site and 0.97 settled, are missed or unmeasured.

Figures are simulated promised shares. A **hard cell** is one gateway's part of `works` 1, 2, 3 or 6, cut out and run with a 25 s alarm. One run of it varies by 0.05 to 0.1, and a mean of eight by about 0.03.
**Raw** runs have no shedding and no spare readings, so they show what the mesh itself carries. Some trials gave nodes the true link means, which the product never has.

## Problem

Every try, drop and hop was logged with the simulator's truth: the real signal, and who spoilt the frame.

| the messages of a 25 s alarm | `works` 2 | `works` 3 |
|---|---|---|
| promised and on time | 0.811 | 0.813 |
| shed at the source | 0.090 | 0.075 |
| on time, but marked for misses | 0.056 | 0.075 |
| on time, but not yet admitted or otherwise marked | 0.019 | 0.016 |
| lost on the way | 0.024 | 0.022 |

So each message that the mesh loses costs about seven more. The loss was least in the first 2.5 s, worst in the next, and had barely recovered after 25 s. Two cells of six had 0.135 of `works` 2's 0.189, and
nearly all drops were at a few relays within three hops of a gateway. The share fell from 0.99 at one hop to 0.6 at eight.

| two cells of `works` | ours | the prototype's |
|---|---|---|
| share | 0.69 | 0.995 |
| nodes in rings 1 to 6 | 31, 58, 102, 134, 162, 167 | 26, 72, 205, 232, 188, 86 |
| first-ring nodes with appointments | 18 | 26 |
| tries to the gateway that succeed | 95% | 99% |

The traces showed four faults.

1. **Channels were changed blind.** A link knew two channels of sixteen, and tried the rest at random while its readings expired. A retune that one end missed, or that a gateway ignored, cost dozens of frames.
2. **A relay evicted a child without a word** when it needed the time. The child failed 14 times, and then had to ask again by contention.
3. **The first child to ask kept the room.** Links with 12 to 17 readings a cycle sat on one appointment, refused 15 to 20 times running.
4. **Prices did not show that.** They counted booked time, which stops rising when a relay is full.

## Wrong guesses

| guess | trial on eight hard cells | result |
|---|---|---|
| Nodes misjudge their links | true link means | 0.763 to 0.761; with less hysteresis too, 0.81 to 0.84 |
| The prototype's tree is the difference | force that tree | 0.62 to 0.67. Raw it was 0.75, and over 40% of the drops were at relays that had lost their appointments |
| Interference is the whole of it | no interference on appointments | 0.836 to 0.921, but 2% of messages were still late |
| Good channels will do | spare channels and a survey alone | the last hop went to 99%, and the share did not move |
| Steeper prices will balance it | prices from demand, at the old steepness | 0.64. Heavy loads fled to links of -2 to -5 dB, and paths grew long |
| A spare window can follow one tick after the first | | Slots make rivals begin together. A receiver that locks onto one is held for its header, and missed the spare too. With 22 bytes in place of 16, raw share went from 0.755 to 0.951 |

## What each part gains

Raw, on eight hard cells with true link means, one run each.

| design | share | on time |
|---|---|---|
| spare channels, slots, shares and orders | 0.951 | 0.989 |
| the same with no slots | 0.856 | 0.970 |
| the same with no moves for shorter waits | 0.886 | 0.973 |
| silent eviction in place of orders, and steeper prices | 0.791 | 0.957 |

With admission and no truth, those cells went from 0.763 to 0.92. The first try gave 0.80, because five booked slots passed the limit at which a relay of commands shed readings.

Later changes were judged by random two-level designs of 120 to 270 runs. The figure is the change in the logarithm of the lost share, with a standard error of 0.1.

| change | effect | kept |
|---|---|---|
| contend in the tails of lightly used slots | -0.17. Three quiet cells went to 0.999, where valves on a quiet `works` 2 had fallen to 0.92 | yes |
| a parent's measured delay adds to its price | -0.07, -0.17, -0.16 | yes, with a cap |
| send with 14 dB of margin, not 18 | -0.10, +0.01, -0.15 | yes |
| only a way whose bound fits, if there is one | -0.05, -0.12, -0.06, and up to +0.43 for commands | yes, among neighbours that are nearer by price. That brought commands on time from 0.944 to 0.965 |
| appointments for leaves that contend badly | +0.48: they take their parents' slots | no |
| a toll for a full link, as planned or as measured | +0.12, -0.01 | no |
| shed flows keep their demand | +0.03 | no |
| more hysteresis under load | +0.03 | no |
| book more than the plan | +0.09, +0.04 | no |

A message that no bound fits still contends if it has half the mean delay left. Holding it to wasted room alone was not measured.

## A loaded chain

`test_chain` crashes a relay of a chain whose links are 80% full. With slots, over a fifth of such crashes came to leave under 0.99 on time. The dead child kept its share for 4 s, moves for shorter waits took the slot that its
successor needed, and a passing queue set off more bookings and moves. With those mended it is about one crash in ten, so **the test, which has four, still fails on some draws.** With no moves for shorter waits it was 4 of 48.

## Where it stands

Cold, one seed each. All were measured before the last changes, which took four hard cells from about 0.88 to 0.915.

| scenario | before | after |
|---|---|---|
| `works` 1, 2, 3, 6 `alarm`, 90 s | 0.76 to 0.955 over six sites | 0.949, 0.928, 0.904, 0.935 |
| `works` 6, 25 s | 0.839 | 0.963 |
| `works` 2 `quiet`, before the tails were used | | 0.976 |
| `yard` 2, 3, 4, 25 s | 0.938, 0.814, 0.996 | 0.992, 0.949, 0.996 |
| Marrowind, 8 radios, 25 s | | 0.9945, with 39 loops |
| Marrowind `unit-alarm` | | 0.837 |
| two cells of `works` and of Marrowind, 2 radios | 0.55, 0.70 | 0.47, 0.67. Such a gateway's appointments were off the slots: see [gateway-time.md](gateway-time.md) |

**What binds.** A relay has five slots, so a first-ring node carries about 17 readings a cycle with room for retries. A hard cell offers about 100, and has eight or nine such nodes. Commands keep some of the strongest for
themselves, so the rest include links of -3 to 2 dB. The mesh now loses 0.7 to 1% of messages, and no cause has over a quarter of that. Marks and shedding still multiply it by seven or eight.
Valves pay for the fuller necks: 98% of commands are on time in the alarm, where over 99% were.

Not built: two parents at once, retiming an appointment whose one good channel is taken, and less power for acknowledgements, which spoil as many frames as the frames do.
