# The survey, and parcels without a plan

## Problem

A plan needs each link's signal on each channel, within about 5 s for 200 devices. Reports and plans must then travel with no plan, or through
one that is running. Figures are for two radios a gateway and one seed.

## The survey

All listen on one channel for a round, in which each node has a slot. Up to 256 nodes, slots follow from addresses and never collide. The length
goes with the root of the plant's size: 1.5 s for 10 nodes, 5.2 s for 200 and 17.4 s for Marrowind. Noise is sampled at each round's start, when nobody sends.

A link's signal is estimated by expectation-maximisation, with missed beacons as censored samples. The first errors on Marrowind were far too
hopeful, and collisions were the wrong guess. A full table took neighbours in for one lucky beacon, with no misses counted.

| Marrowind | strong channels' error, p99 | weak channels' error, median | 5,160 pieces of plan along the tree |
|---|---|---|---|
| every link in the table | +12.5 dB | +1.0 dB | 19.8 s, and 72 lost |
| without those heard under three times, and less 4 dB over the count (kept) | +4.4 dB | +0.3 dB | 5.2 s, and 2 lost |

## Parcels in a cold start

Marrowind's 9,168 reports arrive in 8.4 s, and all 2,580 devices have their plan 7.4 s after it is issued. No device was late for the switch
there, or on `works`, `hall`, `rack`, `yard` and `skid` of seed 4.

`yard` had 21 late at first. Packing small parcels into one frame cut the asks that reached its gateways from 443 to 307, and left 22 late. The rest went
with the changes below, while the scheduler changed too.

## Parcels through a running plan

A new plan reached about 50 of 400 devices in `hall` and `skid`, and the switch then broke the old one.

| step | `time-source-loop` | `half-made-change` | `colliding-cells` |
|---|---|---|---|
| contend into the neighbour's planned window, with tries up to 32 cycles apart (3ab569a) | 0.32 | 0.14 | 0.00 |
| knock first, tries up to 4 cycles apart, and a life of 3 s (kept) | 0.80 | 0.50 | 0.87 |
| the same with no pacing, and no wait for a planned slot | 0.99 | 0.39 | 0.87 |

The guess behind the slow pace was that retries broke the plan. The larger cause was that a relay's windows cut off every long frame on its home
channel, so no piece could cross a hop that the running plan lacked. A knock is short enough to pass between windows, and makes its receiver open
one for the parcel. These shares swing widely between seeds, so the pace is not settled by them.

In air that is already full, as in `colliding-cells` during its alarm, about 1% of a gateway's tries get through. No pace helps there.

## Doing without a listening channel

An idle device wakes 1.9 times a second. It sends for 0.04% of the time. But its `listen` channel makes
the simulated air half as slow again (repeating-windows.md). Between neighbours of a plan, parcels and calls already use windows. What still needs the home
channel is short: a stranger's call, a knock, and an announcement. To drop it:

- Each node's table would need one public window, at a tick and channel that follow from its address and network time. Knocks would go there, at a cost of half a cycle a hop.
- A device without the time can't aim at that window. It would have to call on each channel for a whole cycle, which is 0.5 s of its sending for a sweep,
  or wait for a beacon: 4 s over the number of its neighbours, times 16 channels.
- A radio can't be told to stop listening, so `Radio` would need that order.
