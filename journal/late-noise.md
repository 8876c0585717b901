# Noise that begins after the mesh has formed

**Choice: each device samples its own channel, and surveys the band again if that is mostly busy.**

A device chose its channel from a survey at its start. When Wi-Fi took half the band later, those on that half stayed there. Readings went round them, but a valve's commands
can't: the case `wifi-after-start` had a share of 0.90, and valves 0.67. The same noise from the start cost nothing, so only the choice was stale.

A device can't see what it fails to receive, so it must measure. One sample in 2 s costs it 0.02% of its time.

| 6 seeds of the case | share | valves |
|---|---|---|
| before (one seed) | 0.90 | 0.67 |
| with the watch | 0.997 | 1.00 |
| the same noise from the start | 1.00 | 1.00 |

The worst of 24 seeds was 0.994. Two seeds each of `hall`, `skid` and a cut of Marrowind were unchanged within their noise: a mean of 0.827 against 0.820.

## A parent that moves to a bad channel

A later seed had 0.985. A sensor's only good parent had moved to a channel on which their link passed 12% of tries, though its mean over the band was 8 dB. The sensor was out for most of five minutes.

| design | mean | worst |
|---|---|---|
| as it was, 40 seeds | 0.9978 | 0.985 |
| more beacons after a move, on the guess that the news was lost | 0.9977 | 0.981 |
| a node that suspects noise books an appointment over a failing link | 0.9978 | 0.982 |
| **and asks that parent to listen out,** 56 seeds | 0.9982 | 0.990 |

The appointment alone did nothing, because it has to be asked for on the bad channel. Listening out was not run by itself.

Gateways do not move their radios, so one with a single radio on a jammed channel stays there. The planned mesh moves them, as `JammedGateways.*` shows.
