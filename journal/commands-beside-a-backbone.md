# Commands beside a backbone

## Problem

With the first backbone, 0.89 and 0.81 of commands were on time in the alarms of two `works` sites of two cells each (A and
B below), and 0.49 on a quiet `skid` 2. On B a command took 11 tries for 5 hops, and 29 ms at the median. The graph's
upkeep was 1,000 frames a second on B and 2,200 on `skid`.

Unless said, figures are of 25 s that begin 60 s after the first power, with admission off, and one seed. One run's misses
vary by a factor of two, and the backbone was changing meanwhile, so only large differences mean anything.

## How I knew

I logged every try of every command with the air's own cause of failure, and each frame of upkeep with what set it off.

| seen | cause | cure |
|---|---|---|
| all relays near a gateway listened on one channel | they avoided the gateway's seven, out of eight | no such rule under a backbone, where those are nearly idle |
| 10 to 20 ms of waiting at a hop | offers went to the lowest ranks, which are the backbone's busiest nodes | offer to idle nodes, price a way by its relay's appointments as they are now, and raise the toll on readings |
| runs of tries to a relay that was away | it was passing the last command on | leave it 3 ms, and pack what gathers |
| over 1,000 offers a second on `skid` | failures moved costs, and the news made failures | each frame puts the next round off |
| 800 tries a second to question a living gateway | each neighbour asked without pause until it got through | false alarms slow the asker |
| 570 beacons a second on a quiet B | half went on channels where nobody listens | home channels only, and gaps that grow by 4.5 and not 2.8 |
| a settled plant did worse than a cold one | a relay stopped offering to one who still sent it commands, whose costs then aged | such a neighbour keeps its offers |
| a settled `yard` lost a third of its farthest valves' commands | past 8 hops a corridor was one path, and the backbone's hops counted | the limit is 16 |

## Options

Commands on time, as the changes were added:

| after | A | B | quiet `skid` 2 |
|---|---|---|---|
| none | 0.89 | 0.81 | 0.49 |
| home channels, and pacing of offers, questions and beacons | 0.85 | 0.76 | 0.63 |
| prices from present appointments, and others' work on ranks and proofs of life | 0.86 | 0.83 | 0.90 |
| a toll 2.5 times as steep | 0.97 | 0.79 | 0.96 |
| packing, the 3 ms, and taking the node's own appointments | 0.996 | 0.84 | 0.99 |
| corridors of 24 ranks, weights against weak links, and admission on | 0.999 | 0.98 | 0.96 |

Each change by itself, from three two-level designs of 44 to 60 runs, as a factor on the misses of commands. The standard
error is a factor of 1.2.

| change | factor | kept |
|---|---|---|
| toll of 0.03 of a node for each command a second, and not 0.012 | 0.51 | yes; 0.08 gained no more, and readings missed 1.25 times as often |
| a weak link to the backbone's parent adds up to a hop to the rank | 0.63 | yes; three hops gave it all back |
| offers prefer idle nodes | 0.64 | yes |
| fades weigh 15 and not 6 | 0.64, and 1.13 later | 10 |
| corridor of 26 ranks and not 12 | 0.79 | 24 |
| leaving a relay time to pass a command on | 0.97, and 0.82 later | yes |
| offers whenever the mean of a used route moves | 0.83, then 1.17 | no |
| a gateway holds a command for 10 ms, to fill frames | 1.06 | no |
| a pause of up to 3 ms after a failure | 0.90, then 1.30 | no |
| a pause of 0.8 ms after a busy channel | 1.36 | no |
| commands take the time of a send appointment that has nothing waiting | 1.26 | no |

With 200 s of settling and admission on, the valves' promised share without and with the favour to a neighbour that sends
commands:

| B | B, quiet | a third `works` | `yard` 2 | `yard` 3 |
|---|---|---|---|---|
| 0.65, 0.98 | 0.67, 0.98 | 0.80, 0.81 | 0.89, 0.91 | 0.96, 1.00 |

Pacing does not cost repair. In the 15 s after a gateway's death, on two `yard`s, two `rack`s and a `hall`, the mean
promised share was 0.65 with it and 0.58 without, and the valves' 0.70 and 0.68.

## Wrong guesses

- That narrow corridors would save air. They saved 20 frames a second, and left one to three ways at a hop.
- That the weighted cost could serve as the forecast too. It called paths too slow whose commands arrived, so an offer now
  has both.
- That cold runs would show the worst. Two of the largest faults appear only after minutes.

## A valve at the end of a line

`refused-flow-starves-valve` and `priority-inversion` ask for 0.99 of 480 commands, which one mark spoils. The first missed that on 37 seeds of 60. The second missed it on 5, and kept its sensors only 0.014.
Without the heavy flow no command was lost, so I read the tries of each lost one.

| seen | cause | cure |
|---|---|---|
| a dozen tries found the relay away | a refused flow's trials had booked most of its time | a heavy spare flow books nothing where commands have under 100 ms |
| tries on the second channel found nobody | the fade came unannounced, or the receiver was too busy to take turns | the vigil |
| a strong link was left for ones of 0 dB, or the command went back | a busy neighbour looked faded | keep to a sole way for 400 ms |
| a relay offered its valve to three faint gateways, and not to its parent | it knew that parent's signal from one beacon in a fade | measure every frame, and keep a place for a sound link |
| a relay did not know its one sound parent after a minute | it had missed five beacons, and has no flow of its own to fail | it asks, and the answer is acknowledged |

Three designs could reach a receiver that is booked or faded:

| design | verdict |
|---|---|
| the command in an appointment's acknowledgement | Not built. It takes 15 of the 16 bytes, which leaves no hop tag to protect its time left |
| a reply right after the child's appointment, on its channel | Not built. In the traces, the next hop's parent was often not the command's sender |
| **a vigil**: the receiver predicts the command's expiry, and both ends follow its time left | Kept. It needs no bit on the air, and no common cycle |

Each row adds to the one above. The backbone changed before the last.

| | seeds under 0.99: refused flow | inversion | its sensors |
|---|---|---|---|
| before | 37 of 60 | 5 of 60 | 0.014 |
| no bookings for the spare flow | 3 of 60 | | |
| readings may have 45% of a relay, not 25% | | 20 of 30 | 0.27 |
| the vigil, at 50% | 0 of 200 | 4 of 200 | 0.33 |
| sound offers, and asking for beacons | | 3 of 300 | 0.33 |
| a late command that is already here also stops departures; 44% | 0 of 100 | 0 of 300 | 0.26 |
| acknowledged answers; 38% of real use, whatever is booked | 0 of 40 | 0 of 300 | 0.32 |

A vigil is for quiet relays. Kept for every command, it took the valves of two `works` sites and a `yard` from 0.93 to 0.63: a command that went another way left the node on the wrong channel for the rest.
At relays of up to 16 flows they had 0.89, and at up to 4, 0.94. Runs that share their warm-up show no effect of it there.

## A narrow band

On `skid` a third of the frames to a gateway found it away. It sent commands from both its radios, and asked a busy channel again at once, deaf all the while. All three gateways listened on the same two channels.
The roofline is the gateway's sending radio: a try takes 2.7 ms, so with 73% of tries succeeding it passes 270 frames a second before any wait for the channel. `quiet` asks 160 commands a second of each, and `alarm` 240.

Promised share and the valves', as the mean of `skid` 1 to 3 over 20 s of `quiet`:

| change, by itself | | kept |
|---|---|---|
| none | 0.51/0.66 | |
| **one radio stays at home** | 0.85/0.97 | yes |
| 1.5 ms of listening after a busy channel | 0.76/0.93 | 1 ms |
| the backbone | 0.68/0.84 | no: 0.65/0.75 beside the first |
| 10 dB less power on strong links | 0.58/0.79 | no: nothing beside the first |
| more bare acknowledgements | 0.57/0.75 | where the frames are commands |
| a busy threshold 6 dB higher for commands | 0.53/0.75 | no: `alarm` fell from 0.54 to 0.44 |
| no shedding for a gateway's failed tries | 0.33/0.40 | no |
| one radio only sends, and one only listens | 0.25/0.33 | no |

With those that were kept, and less power, giving each gateway its own first channel took `quiet` from 0.86/0.95 to 0.96/0.98, and `alarm` from 0.36/0.44 to 0.55/0.61.
Letting the second radio send while four commands wait took `alarm` from 0.55/0.70 to 0.33/0.47.

In `hall`'s overload, 72,000 readings expired in 25 s while 25,000 were shed. A node that only jams others saw too little lateness of its own. On `hall` 2:

| a device's level also rises with | overload | `alarm` |
|---|---|---|
| nothing | 0.15/0.17 | 0.99 |
| lateness at any node that wastes 2% of its time | 0.18/0.65 | 0.99 |
| waste over half of its time on the air | 0.14/0.99 | 0.86 |
| **waste over 0.9 of it** | 0.15/0.96 | 1.00 |

The last shed a flow of priority 1 on a plant of three channels where little was late, so it now needs a late message in the last 5 s. With 1 s, `hall` 3's valves fell from 0.88 to 0.57.

## Busy necks

Once the backbone carried 0.96 of the readings through the necks of B and of a third `works` site, where it had carried 0.90, commands there missed 3 to 5%, and not 0.7%. Frames of readings that contend rose from 3,200 to 4,700 a second.
Single runs miss 1 to 11%. These are factors on the geometric mean of six runs that share their warm-ups, good to about 1.2:

| change | factor | kept |
|---|---|---|
| relays of many commands neither listen out, nor meet visitors, nor take turns | 0.62, and 0.69 later | yes, but they meet visitors, whose surveys would take their links for dead |
| readings may have 25% of a relay of many commands | 0.67, and the readings on time 0.96 to 0.94 | no |
| 5.4 ms for a relay to pass a command on, not 3 | 0.78 | no: within the noise |
| readings that contend shun busy relays four times as much | 0.84, and 0.92 later | no: within the noise |
| a second free slot at a relay of commands | 0.93 | no |
| openings too short for the acknowledgement | 0.99 | no |
| frames that gather more commands | 1.16 | no |
| a toll 2.5 times as steep | 1.34 | no |
| a busy threshold 8 dB higher | 1.53 | no |

## What is left

- **`works` misses its target.** Far valves are 8 to 12 hops out by sound links, and a hop takes 2.7 ms at best, so 60 ms leaves about one try in two to spare. A quarter to a third of tries fail: 8% find the receiver locked on another's frame, and
  10% find it away. Appointments succeed 97% of the time, so the next design should give a valve's way its own, timed by the flow's period and not by the cycle. I did not find which of the backbone's changes cost the most.
- **`skid`'s alarm misses its target.** The gateway's sending radio is at its limit, with 1.3 commands a frame. A frame that several valves hear was not built.
- A cost moves one hop for each round of offers. In a dense cluster before a weak neck, a command can wander among stale offers. Barring level steps that claim no progress gained nothing.
- On the last code, `refused-flow-starves-valve` misses 0.99 on one seed of 100. Late in seed 41 the gateway stops using its way through the first relay, and tries only a link of about 0 dB for the rest of the run. Why it is not offered again is not traced.
