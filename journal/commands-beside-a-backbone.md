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

## What is left

- A cost moves one hop for each round of offers, so on quiet `works` sites 2 to 12% of commands miss from 8 to 16 s, and about 0.2% after 50 s. A valve
  that is marked twice then is still held out at 60 s.
- Where many valves lie behind one neck, a relay carries 100 commands a second and is away for a third of its senders' tries.
- `skid` is short of air: a command and its receipt take about four frames, on five channels. A frame that several valves hear
  was not built.
