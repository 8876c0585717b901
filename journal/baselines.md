# How strong the baselines are

## Problem

The capacity ratio is taken against the better of `mta` and `etx`, so a weak baseline would flatter it. The first
version's `mta` was plainly weak: on Marrowind's alarm it promised 1,812 messages/s where `etx` promised 5,282. It
refused 175 of 180 valves though 95% of their commands arrived, and called overload "too slow even when idle".

They had to stay what they are, with no shedding by load beyond `mta`'s bound. Until the last section they do not hold frames.

## Method

Three generated sites of 860 devices and two gateways, an alarm of 20 s, one seed each. A figure is the mean promised
messages/s of the three. Any change draws a run afresh, and that alone moves the mean by about 60. The link layer
changed between the rounds, so compare only within a table. The variants were constants in a scratch build, and were
not committed; `mta` as it was is at `4cab5af`.

## mta, 130 sensors in alarm

| variant | promised/s | valves' share |
|---|---|---|
| as it was: drop a message that no parent's bound fits | 2,124 | 0.16 |
| A: the admission's bound smoothed over 2 s, and advertised ETX that follows fades | 2,160 | 0.15 |
| B: A, and a message that no bound fits goes last, by the cheapest parent | 2,480 | 0.52 |
| B, dropping it when the time left is under 0.7 of the path's mean | 2,441 | 0.49 |
| A, and the cheapest parent whatever its bound | 2,522 | 0.50 |
| the same, with fades left out of the moments | 2,607 | 0.54 |
| A, the cheapest parent, and no admission by the bound either | 2,572 | 0.59 |

Dropping was nearly the whole loss: Chebyshev's bound is loose, so most of what was dropped would have arrived.
The last three rows are hardly `mta` any more. Their lead had a cause that could be mended within it: a parent whose
long-run bound fitted was preferred even in the middle of a fade. A second round, all with "goes last":

| variant | promised/s |
|---|---|
| smoothed bound | 2,402 |
| and the first hop's present chance in the test of fit | 2,392 |
| and fades left out of the slow moments | 2,455 |
| that without smoothing | 2,463 |
| that, smoothed, with advertised ETX that follows fades | 2,526 |
| that, smoothed, advertising the quickest parent's moments and not the cheapest one's | 2,354 |
| smoothed, fades left out, and the cheapest parent whatever its bound | 2,445 |

Kept: goes last, the present chance, fades left out, and ETX that follows fades. Smoothing did nothing.

| sensors in alarm | 100 | 130 | 165 | 200 |
|---|---|---|---|---|
| `mta` before | 2,360 | 2,122 | 1,634 | |
| `mta` now | 2,525 | 2,450 | 1,960 | 1,621 |
| `etx` | 2,579 | 2,463 | 2,062 | 1,804 |

The valves' share with 100 sensors went from 0.27 to 0.68, which is `etx`'s. An overloaded path is now `busy_relay`,
unless that many idle hops would be too slow as well.

### Failed: the bound as admission control

Past the peak `mta`'s bound refuses few readings, and flows are marked by their misses. We guessed that a stricter bound
would keep the mesh off the cliff and raise the peak: a sensor whose bound, times a factor, is over D drops its readings
for 30 s. It flattens the fall, but no point reaches the peak of about 2,540 without it.

| factor | 1.3 | 1.7 | 2.2 | 3 | 4 |
|---|---|---|---|---|---|
| 130 sensors | | | 2,427 | 2,310 | 1,891 |
| 165 sensors (1,949 without) | 2,043 | 1,981 | 2,143 | 2,282 | 2,017 |

## etx, 130 sensors in alarm

| variant | promised/s |
|---|---|
| as it was: choose by present ETX, advertise slow ETX, switch to save 0.5 | 2,591 |
| switch to save 0.2, or 1 | 2,515, 2,531 |
| advertise ETX that follows fades; the same smoothed over 0.3 s | 2,501; 2,583 |
| advertise present ETX | 2,449 |
| advertise the best parent's ETX and not the present parent's | 2,496 |
| follow fades, and take a detour that saves 2 tries, up or down | 2,491, 2,382 |

On one site with 165 sensors, choosing by slow ETX gave 1,715 against 2,830, and ignoring the last try's failure 2,596.
Advertising ETX that follows fades gave 3,037 there, which looked like a gain and was chance: over three sites and five
loads its peak was 2,580, against 2,600. `etx` is unchanged.

## What it shows

With a parent chosen for each try, the two baselines peak within chance of each other. Both send about 20 bytes of
messages a frame, and the air near the gateways is full at the same load. Choosing among parents more cleverly does not
move that limit. Fuller frames do.

## Holding

We had kept holding from the baselines as part of our router, and published a lead of 1.92. But any router can hold, so
that figure measured holding and not routing. Both now use the same `Holding`. It needs the path's mean time, which `etx`
does not know, so we tried two stand-ins. Marrowind, 925 sensors at 50 ms for 30 s, seed 1, the link layer of `904b622`;
promised messages/s of 20,325 offered:

| the path's mean | `etx` | `mta` |
|---|---|---|
| no holding (its peak, at 435 sensors) | 5,755 (10,559) | 4,939 (10,781) |
| 4.5, 5.5, 6.8 ms a hop | 17,884, 18,284, 18,449 | 16,998 at 4.5 |
| 3.4 ms an expected try | 18,735 | 16,986 |
| **4 ms an expected try** | **19,091** | **17,145** |
| 4.7 ms an expected try | 18,523 | |

The default router's peak was 20,655, so its lead was 1.08. The variants were constants in a scratch build.
