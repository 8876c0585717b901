# The planned mesh in real processes

**The problem.** With the planned mesh as the default, 83 of the 87 live tests passed. In the others, a plant of seven nodes sometimes never delivered a reading: 2 to 4 starts in 20.
The simulator showed none in 299 starts with staggered power, pauses and late hosts.

## The cause

A trace printed how far each beacon between two gateways was from its receiver's network time. It was 220 us on average, **with the same sign both ways**, so the gateways' clocks agreed and the measurement was off.
A host that does not share its radio's clock turned every instant into the earliest that it could be. That keeps deadlines safe. But it sends each frame half a round trip early, and dates each reception as much too early again.
So each hop was a round trip ahead of its parent, against a guard of 200 us, and later of 80. Under `punctual run` hosts share their radios' clocks, which had hidden it.

In a plant's first half second the error was up to 24 ms. A device that took a time from then was ahead, so it took true beacons for recordings. Nobody surveyed it, and no plan ever had it.

## Options

| option | why, or why not |
|---|---|
| A wider guard | Each 100 us costs 2% of a slot, and lets more foreign frames into a window, in every plant |
| A fixed offset that steps, with the mesh told of each step | Exact for devices. But every servo must shift with it, and a gateway's steps reach its peers as noise. Not built |
| Gateways correct their time over the air | It would not have helped, since the error was in each hop. Not built |
| **A weighted line through the beats' round trips, for both directions** | Chosen. It stays inside the bounds, so `time_doubt` and the deadlines hold as before. The protocol is unchanged. A mesh must ask for it, since the old one counts on orders that are never late |

The worst error between gateways in each run, with 8 and 12 plants at once on a busy machine:

| | first 0.5 s | after 8 s |
|---|---|---|
| before | 0.3 to 24 ms | 281 to 380 us |
| with the line, and a first batch of pings that goes on until its round trip is short | 0.04 to 5.5 ms | 12 to 35 us |

The two changes were not measured apart. What is left of the early error is probably the first beat to the radio. A device that is left out now probes its neighbours, and all 12 plants started: ten in 3.5 s, and two in 10 s.

**Wrong guess:** that gateways' wire time was the steady error. The mean signs put that at 13 us.

## Late hosts

`marrowind-1000` with two radios, 20 s of its alarm, simulated: 0.997 to 0.998 with any steady host delay from 0.1 to 1 ms.
Live in 1,002 processes, on a machine with a load of 98 on 32 cores, hosts were 10 ms late at p99 and the share was 0.39. Three sensors' programs then fell three readings short of the scenario, which the audit calls `bad_record`.

On an idle machine, one run of the whole alarm kept every promise, with hosts 1.2 ms late at p99:

| | share | priority 0 | loops |
|---|---|---|---|
| simulated | 0.9971 | 1.0000 | 16 of 16 |
| live | 0.9768 | 0.9857 | 14 of 16 |

That is just outside the aim of 0.02. The gap was not traced. The air stalled for up to 18 ms.

At bdc92e1f, on 20 cores of its own, one run had 0.9993, 1 and 16 of 16 loops, against 1, 1 and 16 simulated. That meets the aim.
With the other cores full of simulations, hosts were 8.7 ms late, and a run had 0.914, 0.734 and 5 loops. Both kept every promise.
