# Figures

**In these tables, `punctual` is the mesh of 0.2.0, which `--router unplanned` selects.** The README has the planned mesh's figures.

Each router against the project's targets. All of it is simulated ([radio.md](../docs/radio.md)), with 8 radios a gateway
unless a table says otherwise, which is our assumption. A run repeats to the byte, so no figure here depends on the machine.

```sh
make figures                                        # everything
tools/make_figures.py --headline                    # the README's tables: about 10 minutes on 32 cores
tools/make_figures.py --headline --settle 0 --site-seeds 1          # the same in a quarter of the time: cold, and one layout
tools/make_figures.py --parts capacity herding      # some parts; the others stay as they are
tools/make_figures.py --plant plants/pilot --docs out --seeds 2     # another plant, into another folder
```

The command rewrites this page's tables and the README's, the plots, and `figures/figures.json`, which has the tables and each run's
headline figures. It caches results in `build/figures` by the hash of the program and of the inputs, so a stopped run
goes on where it was. Its exit status is 1 if `punctual` broke a promise, and 2 if a run failed.
`tests/figures` guards the main figures on a small site.

## How to read the tables

| | |
|---|---|
| plants | `plants/marrowind`, on which the routers were tuned, and five kinds of uneven site, from `tools/make_plant.py uneven KIND --seed LAYOUT`. Nothing is tuned on layouts from 100 on |
| `punctual` | the worst of seeds 1 to 5, for each figure by itself, with the best in brackets. `shift`, capacity, the needless marks, the radios and the alarm's start have one seed, and the table of sites says what it has |
| `mta`, `etx` | today's baselines, on the same link layer and status rules, and holding frames by the same rule. Seed 1 alone, which flatters them, except in the table of sites |
| first version | commit e4936cc, whose default router was `mta`. Seed 1 alone, cold, and on its own radio model, whose RSSI was exact. Its figures are kept in `figures/first-version.json`, and it is built only if one is missing |
| cold, settled | the scenario as written, whose alarm comes 60 s after the first power, or with `--settle 240`. Cold unless a table says otherwise |
| verdict | a figure is met only if every run behind it kept every promise |

[files.md](../docs/files.md#records) defines the figures.

<!-- figures: overview -->
### Targets

| part | met | missed | no figure | runs | measured at |
| --- | --- | --- | --- | --- | --- |
| capacity | 2 | 2 | 0 | 59 | commit 9788d30, program 37e50ae2 |
| herding | 11 | 1 | 0 | 42 | commit a1f9aaf, program ec5183af |
| line | 0 | 0 | 0 | 306 | commit a1f9aaf, program ec5183af |
| needless | 4 | 0 | 0 | 8 | commit 2730ebd, program 3840aa7c, where the baselines did not hold frames and `held-out` is Marrowind's generator with seed 2027 |
| overhead | 1 | 4 | 0 | 14 | commit a1f9aaf, program ec5183af |
| priorities | 1 | 1 | 0 | 14 | commit a1f9aaf, program ec5183af |
| radios | 0 | 0 | 0 | 12 | commit e207ddc, program 600c6e7c |
| scenarios | 14 | 3 | 0 | 48 | commit a1f9aaf, program ec5183af |
| shift | 4 | 0 | 0 | 2 | commit 2730ebd, program 3840aa7c, where the baselines did not hold frames and `held-out` is Marrowind's generator with seed 2027 |
| sites | 0 | 0 | 0 | 144 | commit 9788d30, program 37e50ae2 |
| stale | 0 | 0 | 0 | 3 | commit a1f9aaf, program ec5183af |
| valves | 0 | 0 | 0 | 14 | commit a1f9aaf, program ec5183af |

<!-- end: overview -->

## Sites

Marrowind is even, and the uneven sites are not ([files.md](../docs/files.md) describes them). Each is given 8 radios a gateway and 2, whatever it has of its own.

<!-- figures: sites -->
### `alarm` on each kind of site. The worst of 3 seeds on marrowind, and of layouts 100, 101, 102 of the uneven sites

| site | radios | router | start | promised share | valves' promised share | share of loops held | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| marrowind | 8 | punctual | settled | 0.991 (0.993) | 0.994 (1.000) | 0.95 (1.00) | none |
| marrowind | 8 | punctual | cold | 0.984 (0.992) | 0.997 (1.000) | 0.93 (0.97) | none |
| marrowind | 8 | mta | settled | 0.975 (0.981) | 0.928 (0.948) | 0.53 (0.65) | none |
| marrowind | 8 | etx | settled | 0.975 (0.978) | 0.941 (0.977) | 0.50 (0.70) | none |
| marrowind | 2 | punctual | settled | 0.773 (0.788) | 0.989 (0.993) | 0.47 (0.57) | none |
| marrowind | 2 | punctual | cold | 0.705 (0.722) | 0.925 (0.973) | 0.23 (0.38) | none |
| marrowind | 2 | mta | settled | 0.018 (0.021) | 0.040 (0.048) | 0.00 | none |
| marrowind | 2 | etx | settled | 0.020 (0.023) | 0.101 (0.114) | 0.00 | none |
| works | 8 | punctual | settled | 0.913 (0.984) | 0.740 (0.973) | 0.47 (0.65) | none |
| works | 8 | punctual | cold | 0.877 (0.944) | 0.630 (0.966) | 0.25 (0.57) | none |
| works | 8 | mta | settled | 0.672 (0.737) | 0.333 (0.531) | 0.07 (0.30) | none |
| works | 8 | etx | settled | 0.569 (0.771) | 0.274 (0.612) | 0.00 (0.30) | none |
| works | 2 | punctual | settled | 0.567 (0.586) | 0.591 (0.875) | 0.10 (0.30) | none |
| works | 2 | punctual | cold | 0.438 (0.508) | 0.403 (0.740) | 0.03 (0.07) | none |
| works | 2 | mta | settled | 0.019 (0.029) | 0.018 (0.028) | 0.00 | none |
| works | 2 | etx | settled | 0.018 (0.024) | 0.016 (0.033) | 0.00 | none |
| hall | 8 | punctual | settled | 0.997 (1.000) | 1.000 | 1.00 | none |
| hall | 8 | punctual | cold | 0.997 (1.000) | 1.000 | 1.00 | none |
| hall | 8 | mta | settled | 0.995 (1.000) | 0.948 (1.000) | 0.75 (1.00) | none |
| hall | 8 | etx | settled | 0.997 (0.999) | 0.988 (1.000) | 0.88 (1.00) | none |
| hall | 2 | punctual | settled | 0.995 (0.996) | 1.000 | 1.00 | none |
| hall | 2 | punctual | cold | 0.993 (0.996) | 0.999 (1.000) | 1.00 | none |
| hall | 2 | mta | settled | 0.987 (0.992) | 0.891 (0.999) | 0.62 (1.00) | none |
| hall | 2 | etx | settled | 0.990 (0.993) | 0.964 (0.999) | 0.75 (1.00) | none |
| rack | 8 | punctual | settled | 0.998 (1.000) | 1.000 | 1.00 | none |
| rack | 8 | punctual | cold | 0.998 (1.000) | 1.000 | 1.00 | none |
| rack | 8 | mta | settled | 0.998 (1.000) | 0.950 (0.999) | 0.80 (0.90) | none |
| rack | 8 | etx | settled | 0.993 (0.999) | 0.854 (0.962) | 0.40 (0.80) | none |
| rack | 2 | punctual | settled | 0.998 (0.999) | 0.994 (1.000) | 0.90 (1.00) | none |
| rack | 2 | punctual | cold | 0.997 (0.999) | 0.985 (1.000) | 0.90 (1.00) | none |
| rack | 2 | mta | settled | 0.946 (0.992) | 0.805 (0.989) | 0.40 (0.80) | none |
| rack | 2 | etx | settled | 0.893 (0.991) | 0.616 (1.000) | 0.40 (1.00) | none |
| yard | 8 | punctual | settled | 0.975 (0.999) | 0.998 (1.000) | 0.78 (1.00) | none |
| yard | 8 | punctual | cold | 0.997 (1.000) | 0.997 (1.000) | 0.89 (1.00) | none |
| yard | 8 | mta | settled | 0.969 (0.995) | 0.846 (0.988) | 0.44 (0.67) | none |
| yard | 8 | etx | settled | 0.949 (0.996) | 0.866 (0.941) | 0.44 (0.67) | none |
| yard | 2 | punctual | settled | 0.949 (1.000) | 0.965 (1.000) | 0.78 (1.00) | none |
| yard | 2 | punctual | cold | 0.977 (0.992) | 0.971 (1.000) | 0.67 (0.78) | none |
| yard | 2 | mta | settled | 0.864 (0.941) | 0.673 (0.813) | 0.33 | none |
| yard | 2 | etx | settled | 0.878 (0.971) | 0.718 (0.944) | 0.44 (0.56) | none |
| skid | 8 | punctual | settled | 0.976 (0.998) | 0.970 (1.000) | 0.73 (1.00) | none |
| skid | 8 | punctual | cold | 0.906 (0.995) | 0.902 (0.999) | 0.50 (0.93) | none |
| skid | 8 | mta | settled | 0.975 (0.995) | 0.959 (0.994) | 0.60 (0.87) | none |
| skid | 8 | etx | settled | 0.976 (0.995) | 0.959 (0.992) | 0.80 (0.90) | none |
| skid | 2 | punctual | settled | 0.519 (0.636) | 0.566 (0.699) | 0.03 (0.13) | none |
| skid | 2 | punctual | cold | 0.431 (0.563) | 0.523 (0.724) | 0.03 (0.10) | none |
| skid | 2 | mta | settled | 0.217 (0.335) | 0.164 (0.286) | 0.00 | none |
| skid | 2 | etx | settled | 0.188 (0.362) | 0.170 (0.310) | 0.00 | none |

Measured at commit 9788d30, program 37e50ae2.

<!-- end: sites -->

## Scenarios

A flow is held if it is admitted throughout the scored seconds, and a loop if all its flows are. A flow chatters if it
is marked three times in a minute.

<!-- figures: scenarios -->
### Scenarios on marrowind

| scenario | figure | target | punctual | verdict | mta | etx | first version's mta |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `quiet` | promises broken | none | none |  | none | none | none |
|  | promised share | ≥ 0.98 | 0.997 (0.998) | met | 0.987 | 0.991 | 0.768 |
|  | valves' promised share | ≥ 0.99 | 0.996 (1.000) | met | 0.957 | 0.987 | 0.003 |
|  | flows held, worst priority | ≥ 0.97 | 0.981 (0.993) | met | 0.844 | 0.889 | 0.000 |
|  | loops held | ≥ 40 | 38 (40) | **missed** | 22 | 27 | 0 |
| `alarm` | promises broken | none | none |  | none | none | none |
|  | promised share | ≥ 0.95 | 0.992 (0.996) | met | 0.985 | 0.983 | 0.146 |
|  | valves' promised share | ≥ 0.99 | 0.995 (1.000) | met | 0.949 | 0.981 | 0.000 |
|  | flows held, worst priority | ≥ 0.95 | 0.956 (0.978) | met | 0.772 | 0.867 | 0.000 |
|  | loops held | ≥ 38 | 37 (39) | **missed** | 16 | 23 | 0 |
|  | flows that chatter | ≤ 0.005 | 0.0035 (0.0012) | met | 0.0081 | 0.0147 | 0.0205 |
| `interference` | promises broken | none | none |  | none | none | none |
|  | promised share | ≥ 0.93 | 0.994 (0.997) | met | 0.989 | 0.987 | 0.763 |
|  | valves' promised share | ≥ 0.97 | 0.982 (0.997) | met | 0.967 | 0.966 | 0.002 |
| `unit-alarm` | promises broken | none | none |  | none | none | none |
|  | promised share | ≥ 0.7 | 0.866 (0.901) | met | 0.685 | 0.700 | 0.167 |
|  | valves' promised share | ≥ 0.97 | 0.993 (0.996) | met | 0.725 | 0.747 | 0.000 |
| `herd` | promises broken | none | none |  | none | none | none |
|  | promised share | ≥ 0.8 | 0.650 (0.670) | **missed** | 0.687 | 0.692 | 0.360 |
|  | valves' promised share | ≥ 0.85 | 0.883 (0.909) | met | 0.841 | 0.878 | 0.001 |
| `crash-in-alarm` | promises broken | none | none |  | none | none | none |
|  | promised share | ≥ 0.8 | 0.916 (0.924) | met | 0.933 | 0.931 | 0.137 |
|  | valves' promised share | ≥ 0.85 | 0.945 (0.949) | met | 0.904 | 0.925 | 0.000 |

Measured at commit a1f9aaf, program ec5183af.

<!-- end: scenarios -->

`shift` lasts 40 minutes, which fills the 2,000-message window of a flow that sends once a second. The other routers
take about 15 minutes of a core for it, and run it only with `--long-runs`.

<!-- figures: shift -->
### A shift on marrowind

| scenario | figure | target | punctual | verdict | mta | etx | first version's mta |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `shift` | promises broken | none | none |  | not run | not run | not run |
|  | promised share | ≥ 0.97 | 0.998 | met | not run | not run | not run |
|  | valves' promised share | ≥ 0.99 | 1.000 | met | not run | not run | not run |

### A shift on held-out

| scenario | figure | target | punctual | verdict | mta | etx | first version's mta |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `shift` | promises broken | none | none |  | not run | not run | not run |
|  | promised share | ≥ 0.97 | 0.999 | met | not run | not run | not run |
|  | valves' promised share | ≥ 0.99 | 1.000 | met | not run | not run | not run |

Measured at commit 2730ebd, program 3840aa7c, where the baselines did not hold frames and `held-out` is Marrowind's generator with seed 2027.

<!-- end: shift -->

## Capacity

More and more of the pressure sensors burst, each set including the one before. Then all of them send every 40, 33 and 25 ms,
and every 20, 16 and 12 ms for a router that has not yet been offered twice its peak. These alarms last 30 s where the scenario's lasts 120 s. A run that
broke a promise can't be `punctual`'s peak. It may be another router's.

<!-- figures: capacity -->
### Capacity, one seed, settled

| plant | figure | target | punctual | verdict | mta | etx | first version's mta | first version's etx |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| marrowind | peak promised messages/s |  | 20,807 |  | 14,041 | 14,915 | 4,630 | 7,677 |
|  | peak over that of the first version's default router | ≥ 2 | 4.49 | met |  |  |  |  |
|  | peak over that of the first version's better router | ≥ 2 | 2.71 | met |  |  |  |  |
|  | peak over that of today's better baseline | ≥ 2 | 1.40 | **missed** |  |  |  |  |
|  | lowest point past the peak, over the peak | ≥ 0.9 | 0.738 | **missed** | 0.302 | 0.313 | 0.527 | 0.601 |

![Capacity, one seed, settled](figures/capacity.png)

### Promised messages/s on marrowind

| sensors in alarm | offered | punctual | mta | etx | first version's mta | first version's etx |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 3,176 | 3,167 | 3,123 | 3,120 | 2,435 | 3,094 |
| 109 at 50 ms | 5,202 | 5,186 | 5,134 | 5,132 | 4,269 | 4,980 |
| 218 at 50 ms | 7,228 | 7,211 | 7,130 | 7,130 | 4,630 | 6,648 |
| 326 at 50 ms | 9,223 | 9,179 | 9,056 | 9,071 | 3,629 | 7,677 |
| 435 at 50 ms | 11,258 | 11,205 | 10,992 | 11,005 | 2,865 | 6,214 |
| 544 at 50 ms | 13,278 | 13,101 | 12,860 | 12,935 | 2,560 | 5,403 |
| 653 at 50 ms | 15,289 | 15,077 | 14,026 | 14,570 | 2,483 **(broken)** | 5,020 |
| 762 at 50 ms | 17,312 | 16,852 | 14,041 | 14,915 | 2,442 **(broken)** | 4,657 |
| 925 at 50 ms | 20,325 | 19,087 | 12,511 | 13,115 | 2,445 **(broken)** | 4,615 |
| 1088 at 50 ms | 23,368 | 19,926 | 9,877 | 11,859 | 2,539 **(broken)** | 4,864 |
| 1088 at 40 ms | 28,808 | 20,807 | 5,401 | 7,120 | not run | not run |
| 1088 at 33 ms | 34,578 | 18,607 | 4,704 | 4,892 | not run | not run |
| 1088 at 25 ms | 45,128 | 15,360 | 4,235 | 4,661 | not run | not run |

Measured at commit 9788d30, program 37e50ae2.

<!-- end: capacity -->

## Stale bounds

When the alarm begins, queues change faster than news of them crosses the mesh, and flows are still admitted on bounds
from the quiet time. The plot is of Marrowind.

<!-- figures: stale -->
### The alarm's first 2 s

| plant | router | promised share | promised messages that missed | as a share of the promised | admitted flows, before and after | promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| marrowind | punctual | 0.991 | 59 | 0.0024 | 2,572 → 2,572 | none |
| marrowind | mta | 0.980 | 265 | 0.0107 | 2,564 → 2,565 | none |
| marrowind | etx | 0.982 | 188 | 0.0076 | 2,553 → 2,554 | none |

![The alarm's first 2 s](figures/stale-bounds.png)

Measured at commit a1f9aaf, program ec5183af.

<!-- end: stale -->

## Herding

In `tools/make_plant.py herd`, 300 sensors stand within earshot of each other and reach the gateways through five
relays, one of which is about 1 dB better on both hops. It is orange in the plot. There are three changes: every sensor
doubles its rate (`alarm`), the best parent comes on idle (`parent-appears`), and it returns after 45 s without power
(`parent-fails`). The periods are 1,000 and 2,000 ms. The baselines carry the alarm at both, so the miss of `punctual` at 1,000 ms is no limit of the relays.

- The queue's figure is the best parent's fullest 5 s in the 40 s after the change, over any parent's fullest 5 s in the
  20 s before.
- We say that flows miss together if over a tenth of one second's messages miss. If that many were missing before the
  change too, the cause is not herding, and the queue has no figure.
- The load that moves is the share that changes parent from one second to the next, from 10 to 40 s after the change.
  Fading and chance alone move a few hundredths.

<!-- figures: herding -->
### Herding

| period | scenario | router | missing before | missing in the worst second after, ≤ 0.1 | verdict | best parent's queue, after over before, ≤ 3 | verdict | load that moves each second | promised share | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2000 ms | `alarm` | punctual | 0.000 | 0.003 | met | 1.22 | met | 0.031 | 1.000 | none |
| 2000 ms | `alarm` | mta | 0.000 | 0.000 |  | 0.96 |  | 0.054 | 1.000 | none |
| 2000 ms | `alarm` | etx | 0.000 | 0.000 |  | 0.99 |  | 0.050 | 1.000 | none |
| 2000 ms | `parent-appears` | punctual | 0.000 | 0.008 | met | 1.07 | met | 0.096 | 0.999 (1.000) | none |
| 2000 ms | `parent-appears` | mta | 0.000 | 0.008 |  | 0.96 |  | 0.081 | 1.000 | none |
| 2000 ms | `parent-appears` | etx | 0.000 | 0.000 |  | 1.05 |  | 0.104 | 1.000 | none |
| 2000 ms | `parent-fails` | punctual | 0.000 | 0.000 | met | 0.74 | met | 0.118 | 1.000 | none |
| 2000 ms | `parent-fails` | mta | 0.000 | 0.000 |  | 0.76 |  | 0.105 | 1.000 | none |
| 2000 ms | `parent-fails` | etx | 0.000 | 0.006 |  | 0.95 |  | 0.074 | 1.000 | none |
| 1000 ms | `alarm` | punctual | 0.003 | 0.577 | **missed** | 2.27 | met | 0.046 | 0.873 (1.000) | none |
| 1000 ms | `alarm` | mta | 0.000 | 0.007 |  | 1.16 |  | 0.038 | 0.999 | none |
| 1000 ms | `alarm` | etx | 0.000 | 0.045 |  | 1.06 |  | 0.048 | 0.998 | none |
| 1000 ms | `parent-appears` | punctual | 0.000 | 0.003 | met | 1.10 | met | 0.033 | 1.000 | none |
| 1000 ms | `parent-appears` | mta | 0.000 | 0.000 |  | 0.00 |  | 0.050 | 0.999 | none |
| 1000 ms | `parent-appears` | etx | 0.000 | 0.000 |  | 0.00 |  | 0.041 | 1.000 | none |
| 1000 ms | `parent-fails` | punctual | 0.000 | 0.003 | met | 0.91 | met | 0.039 | 0.998 (1.000) | none |
| 1000 ms | `parent-fails` | mta | 0.000 | 0.000 |  | 0.88 |  | 0.036 | 1.000 | none |
| 1000 ms | `parent-fails` | etx | 0.000 | 0.000 |  | 0.81 |  | 0.027 | 1.000 | none |

![Herding](figures/herding.png)

Measured at commit a1f9aaf, program ec5183af.

<!-- end: herding -->

## Bounds and overhead

The stated bound is the one that the controller gives for a flow, whatever the router, and Chebyshev's stands beside it
([promises.md](../docs/promises.md)). Piggybacked bytes are all of a frame's body that is not a reading or command: the hop's
header and tag, routing state, receipts and proofs of life, and the acknowledgement's body. The plot is of Marrowind's
`alarm`, seed 1.

<!-- figures: overhead -->
### Bounds

| run | figure | target | punctual | verdict | mta | etx |
| --- | --- | --- | --- | --- | --- | --- |
| marrowind `quiet` | flows whose bound covers q of their messages | ≥ 1 | 0.997 (0.999) | **missed** | 0.990 | 0.993 |
|  | the same, of the flows that were held |  | 1.000 |  | 1.000 | 1.000 |
|  | messages within their bound |  | 0.995 |  | 0.995 | 0.995 |
|  | bound over measured quantile, median | ≤ 1.3 | 1.320 (1.309) | **missed** | 1.160 | 1.153 |
|  | the same for Chebyshev's bound |  | 1.798 (1.788) |  | 1.807 | 1.812 |
| marrowind `alarm` | flows whose bound covers q of their messages | ≥ 1 | 0.997 (0.999) | **missed** | 0.987 | 0.991 |
|  | the same, of the flows that were held |  | 1.000 |  | 1.000 | 1.000 |
|  | messages within their bound |  | 0.989 |  | 0.991 | 0.991 |
|  | bound over measured quantile, median | ≤ 1.3 | 1.298 (1.283) | met | 1.225 | 1.230 |
|  | the same for Chebyshev's bound |  | 1.687 (1.672) |  | 1.764 | 1.786 |

### Overhead

| run | figure | target | punctual | verdict | mta | etx |
| --- | --- | --- | --- | --- | --- | --- |
| marrowind `alarm` | air time of frames with no message | ≤ 0.05 | 0.091 (0.088) | **missed** | 0.055 | 0.054 |
|  | piggybacked bytes a frame, its acknowledgement's included |  | 15.5 (15.4) |  | 14.3 | 14.3 |
|  | bytes of messages a frame |  | 22.8 (23.1) |  | 25.2 | 24.9 |
|  | piggybacked bytes for each message on time |  | 36 (35) |  | 31 | 31 |
|  | frames for each message on time |  | 2.6 (2.5) |  | 2.3 | 2.4 |

![Overhead](figures/overhead.png)

Measured at commit a1f9aaf, program ec5183af.

<!-- end: overhead -->

`tools/needless_marks.py` admits up to 50 of the flows that were not held by force, runs again, and counts those that
then keep their promises. The needless share scales that count to all flows.

<!-- figures: needless -->
### Needless refusals and marks

| run | router | flows not held | forced | of those, met | needless share of all flows | target | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| marrowind `quiet` | punctual | 19 | 19 | 12 | 0.0047 | ≤ 0.02 | met |
| marrowind `alarm` | punctual | 28 | 28 | 19 | 0.0074 | ≤ 0.02 | met |
| held-out `quiet` | punctual | 13 | 13 | 12 | 0.0047 | ≤ 0.02 | met |
| held-out `alarm` | punctual | 18 | 18 | 16 | 0.0062 | ≤ 0.02 | met |
| marrowind `quiet` | mta | 55 | 50 | 36 | 0.0153 |  |  |
| marrowind `alarm-for-30s` | mta | 486 | 50 | 16 | 0.0603 |  |  |
| marrowind `quiet` | etx | 67 | 50 | 38 | 0.0197 |  |  |
| marrowind `alarm-for-30s` | etx | 499 | 50 | 11 | 0.0426 |  |  |

Measured at commit 2730ebd, program 3840aa7c, where the baselines did not hold frames and `held-out` is Marrowind's generator with seed 2027.

<!-- end: needless -->

## Valves

Counts are summed over the seeds. "Three in a row" counts runs of three or more promised misses in the whole run, and
the other columns cover the scored seconds.

<!-- figures: valves -->
### Valves by hop count, marrowind `quiet`

| router | hops | valves a run | held | promised share | promised commands | missed | three in a row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| punctual | 1 | 21.6 | 1.000 | 1.000 | 51,840 | 0 | 0 |
| punctual | 2 | 68.4 | 1.000 | 1.000 | 164,159 | 2 | 1 |
| punctual | 3 | 54.2 | 1.000 | 1.000 | 130,078 | 6 | 0 |
| punctual | 4 | 27.8 | 0.986 | 0.990 | 66,089 | 22 | 0 |
| punctual | 5 | 5.6 | 1.000 | 1.000 | 13,440 | 3 | 0 |
| punctual | 6 | 2.0 | 1.000 | 0.999 | 4,800 | 3 | 0 |
| punctual | 7 | 0.4 | 1.000 | 0.999 | 960 | 1 | 0 |
| punctual | all | 180.0 | 0.998 | 0.998 | 431,366 | 37 | 1 |
| mta | all | 180.0 | 0.844 | 0.957 | 82,908 | 204 | 45 |
| etx | all | 180.0 | 0.889 | 0.987 | 85,402 | 131 | 19 |

### Valves by hop count, marrowind `alarm`

| router | hops | valves a run | held | promised share | promised commands | missed | three in a row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| punctual | 1 | 21.2 | 1.000 | 1.000 | 50,880 | 0 | 0 |
| punctual | 2 | 68.2 | 1.000 | 1.000 | 163,679 | 6 | 1 |
| punctual | 3 | 54.6 | 0.996 | 1.000 | 131,024 | 18 | 0 |
| punctual | 4 | 28.0 | 0.979 | 0.993 | 66,732 | 24 | 1 |
| punctual | 5 | 5.8 | 0.897 | 0.990 | 13,792 | 18 | 0 |
| punctual | 6 | 1.8 | 1.000 | 1.000 | 4,320 | 0 | 0 |
| punctual | 7 | 0.4 | 1.000 | 0.997 | 960 | 3 | 0 |
| punctual | all | 180.0 | 0.992 | 0.998 | 431,387 | 69 | 2 |
| mta | all | 180.0 | 0.772 | 0.949 | 82,245 | 291 | 49 |
| etx | all | 180.0 | 0.867 | 0.981 | 84,945 | 186 | 21 |

Measured at commit a1f9aaf, program ec5183af.

<!-- end: valves -->

On `tools/make_plant.py line`, a valve asks for <60 ms, 0.99> at the far end of a line of stations, and gets 2,000
commands at 10 a second. Seven sensors on the way send readings through the same relays. At 26 m a neighbour is 8.5 dB
over the noise, and closer stations can sometimes skip one. A cell is the valve's promised share. It is bold if the
valve was held and had 0.99 on every seed. Otherwise the share that was on time, promised or not, follows in brackets.

<!-- figures: line -->
### A valve at the end of 8 stations, by the readings a second that share its path

| router | spacing | relays abreast | hops taken | 7/s | 28/s | 70/s | 140/s | 280/s | 700/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| punctual | 26 m | 1 | 8 | 0.000 (0.280) | 0.000 (0.304) | 0.000 (0.155) | 0.000 (0.106) | 0.000 (0.039) | 0.000 (0.006) |
| punctual | 26 m | 2 | 8 | 0.983 (0.998) | **0.999** | 0.982 (0.997) | 0.865 (0.990) | 0.210 (0.955) | 0.173 (0.861) |
| punctual | 26 m | 3 | 8 | **1.000** | **1.000** | **1.000** | **1.000** | **0.999** | 0.628 (0.968) |
| punctual | 22 m | 1 | 7, 8 | 0.034 (0.695) | 0.092 (0.830) | 0.026 (0.702) | 0.022 (0.614) | 0.003 (0.282) | 0.004 (0.074) |
| punctual | 22 m | 2 | 7, 8 | **1.000** | **1.000** | **1.000** | **1.000** | **0.999** | 0.306 (0.900) |
| punctual | 22 m | 3 | 7, 8 | **1.000** | **1.000** | **1.000** | **1.000** | **1.000** | **1.000** |
| punctual | 18 m | 1 | 6, 7, 8 | 0.085 (0.976) | 0.248 (0.977) | 0.051 (0.934) | 0.024 (0.845) | 0.040 (0.815) | 0.009 (0.496) |
| punctual | 18 m | 2 | 6, 7 | **1.000** | **1.000** | **1.000** | **1.000** | **1.000** | 0.854 (0.982) |
| punctual | 18 m | 3 | 5, 6, 7 | **1.000** | **1.000** | **1.000** | **1.000** | **1.000** | **1.000** |
| mta | 26 m | 3 | 8 | 0.976 (0.999) | 0.977 (1.000) | 0.977 (1.000) | 0.913 (0.995) | 0.924 (0.998) | 0.634 (0.979) |
| mta | 22 m | 3 | 8 | **1.000** | **1.000** | **1.000** | **1.000** | **1.000** | 0.788 (0.993) |
| mta | 18 m | 3 | 6 | **1.000** | **1.000** | **1.000** | **1.000** | **1.000** | **1.000** |
| etx | 26 m | 3 | 8 | **1.000** | **1.000** | **1.000** | **1.000** | 0.986 (1.000) | 0.721 (0.985) |
| etx | 22 m | 3 | 8 | **1.000** | **1.000** | **1.000** | **1.000** | **1.000** | **0.999** |
| etx | 18 m | 3 | 6 | **1.000** | **1.000** | **1.000** | **1.000** | 0.865 (0.996) | **1.000** |

Measured at commit a1f9aaf, program ec5183af.

<!-- end: line -->

## Overload in one unit

A flow is in the unit if its device is within 30 m of one in alarm, and far if it is over 150 m from them all. The
targets allow 0.01 for chance. A loop is held in part if some of its flows were held and some were not.

<!-- figures: priorities -->
### Giving way in `unit-alarm`

| plant | figure | target | punctual | verdict |
| --- | --- | --- | --- | --- |
| marrowind | a lower priority's greatest lead over a higher | ≤ 0.01 | 0.140 | **missed** |
| marrowind | far flows' greatest loss of share | ≤ 0.01 | 0.001 | met |

### Promised shares in `unit-alarm`

| plant | router | seed | in the unit, from priority 0 down | loops held / in part / lost | far flows | far flows in `quiet` |
| --- | --- | --- | --- | --- | --- | --- |
| marrowind | punctual | 1 | 0.991, 0.961, 0.846, 0.960 | 27 / 13 / 0 | 0.997 | 0.997 |
| marrowind | punctual | 2 | 0.994, 0.987, 0.824, 0.963 | 30 / 10 / 0 | 0.998 | 0.998 |
| marrowind | punctual | 3 | 0.992, 0.958, 0.833, 0.950 | 33 / 7 / 0 | 0.997 | 0.998 |
| marrowind | punctual | 4 | 0.991, 0.936, 0.816, 0.944 | 28 / 12 / 0 | 0.995 | 0.995 |
| marrowind | punctual | 5 | 0.991, 0.983, 0.858, 0.969 | 27 / 13 / 0 | 0.997 | 0.998 |
| marrowind | mta | 1 | 0.615, 0.703, 0.618, 0.991 | 16 / 17 / 7 | 0.987 | 0.986 |
| marrowind | etx | 1 | 0.637, 0.716, 0.636, 0.981 | 15 / 18 / 7 | 0.988 | 0.992 |

Measured at commit a1f9aaf, program ec5183af.

<!-- end: priorities -->

## Radios

<!-- figures: radios -->
### Radios a gateway, marrowind `alarm`

| router | radios | promised share | valves' promised share | flows held, worst priority | loops held | promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| punctual | 1 | 0.209 | 0.840 | 0.000 | 0 | none |
| punctual | 2 | 0.824 | 0.987 | 0.406 | 20 | none |
| punctual | 4 | 0.971 | 1.000 | 0.765 | 36 | none |
| punctual | 8 | 0.990 | 0.995 | 0.909 | 39 | none |
| mta | 1 | 0.000 | 0.000 | 0.000 | 0 | none |
| mta | 2 | 0.017 | 0.038 | 0.000 | 0 | none |
| mta | 4 | 0.324 | 0.677 | 0.083 | 2 | none |
| mta | 8 | 0.983 | 0.927 | 0.778 | 18 | none |
| etx | 1 | 0.000 | 0.000 | 0.000 | 0 | none |
| etx | 2 | 0.023 | 0.171 | 0.000 | 0 | none |
| etx | 4 | 0.331 | 0.805 | 0.080 | 3 | none |
| etx | 8 | 0.985 | 0.976 | 0.867 | 24 | none |

Measured at commit e207ddc, program 600c6e7c.

<!-- end: radios -->

## Broken promises

<!-- figures: broken -->
### Every run that broke a promise or failed

| run | what happened |
| --- | --- |
| marrowind sweep-1088 (first version's mta, seed 1) | `silent` × 1 |
| marrowind sweep-653 (first version's mta, seed 1) | `silent` × 1 |
| marrowind sweep-762 (first version's mta, seed 1) | `silent` × 1 |
| marrowind sweep-925 (first version's mta, seed 1) | `silent` × 1 |

<!-- end: broken -->
