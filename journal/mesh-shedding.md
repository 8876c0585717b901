# Shedding by rank on the planned mesh

**The problem.** Overloaded sites held almost no loops, though priorities 0 and 1 alone would fit.

**How it was measured.** Alarms of 20 s on draw 0, cold and audited, with a temporary trace of each try, loss, review and mark. Each figure is one run, and a small change moves a share by up to 0.1. Other parts of the mesh changed between the tables, so compare only within one.

| before | on time / promised: loops' sensors | priority 2 | marks of priority 2: shed / failed test |
|---|---|---|---|
| `hall`, `overload` | 0.77 / 0.60 | 0.30 / 0.15 | 345 / 28 |
| `any` 4 | 0.92 / 0.67 | 0.57 / 0.43 | 149 / 1 |
| `any` 5 | 0.85 / 0.63 | 0.64 / 0.37 | 50 / 93 |
| `any` 9 | 0.90 / 0.63 | 0.75 / 0.56 | 47 / 62 |
| `works`, 2 radios | 0.93 / 0.79 | 0.74 / 0.41 | 88 / 141 |

A relay knew only a message's priority. So it could not favour a loop within a priority, it guessed that all ranks had equal demand, and until the sources obeyed, every flow of a priority lost alike.

## The design

- **A message carries what its rank needs:** priority, payload length, flow number and a *tenure*, which is its loop's place or says that it is new. That is one bit for most, and none on the last hop.
- **The order** is priority, then loops, single flows and newcomers, then bulk. Newcomers that take over 2% of a radio come after every admitted flow, and flows that were given up come last. A level can't skip a rank, so a hog in the middle would otherwise keep out all below it.
- **Two steps.** Each hop keeps each rank's rate. Ranks beyond 92% of its capacity are served last at once. Their sources are stopped only if they go on losing for 0.7 s, or the load is over 1.4 times the capacity.
- **What is shed is remembered,** and forgotten only as fast as the hop is idle. So the level of a full hop stands still.
- **Lateness counts as lack of room.** While ranks that fit lose over 1.5%, the hop takes its capacity to be less, down to 60%.

The shares of the capacity, and the order behind a backlog, have [changed since](mesh-even-loss.md).

## What each change gained

Share / priority 0 / loops.

| changes, added in turn | `hall`, `overload` | `any` 4 | `any` 5 | `any` 9 |
|---|---|---|---|---|
| none | 0.22 / 0.80 / 0 | 0.45 / 0.92 / 0.25 | 0.40 / 0.46 / 0.1 | 0.56 / 0.81 / 0.3 |
| ranks at each relay, and the two steps | 0.21 / 0.76 / 0 | 0.64 / 0.89 / 0.25 | 0.33 / 0.65 / 0.1 | 0.70 / 0.92 / 0.5 |
| a new level is passed on at once, with [backoff](mesh-window-backoff.md) | 0.31 / 0.96 / 0.25 | | 0.45 / 0.66 / 0.2 | 0.68 / 0.81 / 0.4 |

| later | `hall`, `overload` | `any` 5 | `any` 9 | a full line: priority 2, mean of 16 seeds |
|---|---|---|---|---|
| without the rule for lateness | 0.38 / 0.98 / 0.25 | 0.55 / 0.62 / 0.2 | 0.60 / 0.93 / 0.7 | 0.51, and under priority 3 on 11 seeds |
| every loss of a fitting rank counts | 0.38 / 0.99 / 0.5 | 0.59 / 0.71 / 0.4 | 0.61 / 0.91 / 0.7 | 0.69, on 1 |
| but not a burst's first overflow (kept) | 0.39 / 0.98 / 0.38 | 0.55 / 0.73 / 0.2 | 0.64 / 0.89 / 0.6 | 0.67, on 2 |

The middle row shed a quarter too much for 25 s after each onset, and took `any` 4 from 0.54 to 0.48. The kept one has 0.57 there.

## What went wrong first

- A quiet relay kept its loaded acknowledgement, so a new level took 2 to 3 s to reach the sources.
- Remembering the highest rate of a shed rank overstated slow flows several times, and left a relay at 65% for ten seconds. Freezing it at once understated a burst that was still rising. It is now followed until its source stops.
- The wrong guess was that queues lost `hall` its valves. Collisions did.
- The scheduler counted a slot's bits, though it takes only whole messages. A sensor of 40 bytes at 10 ms was promised over 0.9 on 7 seeds of 12, and is on 11. Giving bulky children all or nothing took `priority0-overload` from 0.23 to 0.30, but that sensor to 1 seed of 12, and was dropped.

## What binds

**Readings that no bound fits.** About half of the loops' lost readings never had a try at the relay where they expired. They could still have arrived, but the promise lets them use only room that would be wasted.

| such a reading goes | mean share of `hall`, `any` 5 and `any` 9 | loops' sensors on `any` 5 |
|---|---|---|
| after all that fits (kept) | 0.48 | 0.42 |
| before what would still fit three cycles later | 0.54 | 0.58 |
| in its class's turn | 0.55 | 0.86 |

The other two break the promise as it is stated. A tighter bound is the way to this gain.

**The first two seconds of `hall`'s overload,** in which loops' sensors are 0.81 on time. From 8 s on they are about 0.98.

**`priority0-overload`** has 0.2 to 0.3 for an aim of 0.5. The plan gives most sensors two slots where each needs three, and no shedding can move a slot.

## Marrowind's peak

At c1b36d29, with 8 radios: `full-alarm` for 20 s, with `min_period_ms` lowered to the alarm's period. One run each, and no promise broke.

| offered a second | 34,600 | 45,100 | 65,600 | 88,600 |
|---|---|---|---|---|
| promised and on time | 32,000 | 39,700 | 29,800 | 25,000 |
| on time | 33,500 | 42,200 | 38,800 | 41,800 |
| loops of 40 | 40 | 36 | 24 | 15 |

The aim is 45,000, and 90% of the peak at twice the load. It keeps 63%. The mesh goes on carrying as much, but for flows that are marked: at 65,600, 341 were out with their budgets spent.

No constant mends that. At 65,600 and a share of 0.466, shedding at 1.15 times the capacity with half the memory gave 0.478, filling hops to 82% gave 0.458, and a fifth of the price on busy relays 0.465. None was kept.

## Details that the manual leaves out

A sensor that has been given up sends spare readings again after 20 s, if only such flows are shed. A heavy one sends only some: at most one in 90 ms, and 2% of a radio. A gateway rations the commands of valves that are not admitted.
