# The first version

Commit `e4936cc` is the first whole Punctual: the radio, the mesh with `mta` (its default) and
`etx`, gateways, the controller, and both drivers. Later work is measured against it.

Seed 1, `punctual sim PLANT SCENARIO --router ROUTER --record DIR`, judged by `audit.py`. The product's own report gave the
same share and verdict in every run.

| plant | scenario | router | promised share | valves | on time | flows held | loops held | audit |
|---|---|---|---|---|---|---|---|---|
| marrowind | quiet | `mta` | 0.7678 | 0.0025 | 0.9861 | 2303 of 2580 | 0 of 40 | passes |
| marrowind | quiet | `etx` | 0.9774 | 0.9146 | 0.9942 | 2454 of 2580 | 9 of 40 | passes |
| marrowind | alarm | `mta` | 0.1456 | 0.0000 | 0.7447 | 965 of 2580 | 0 of 40 | passes |
| marrowind | alarm | `etx` | 0.4246 | 0.0131 | 0.8391 | 1256 of 2580 | 0 of 40 | passes |
| marrowind | unit-alarm | `mta` | 0.1674 | 0.0000 | 0.5562 | 1241 of 2580 | 0 of 40 | passes |
| marrowind | unit-alarm | `etx` | 0.3197 | 0.2262 | 0.6094 | 1536 of 2580 | 6 of 40 | **overpromised** |
| marrowind-1000 | quiet | `mta` | 0.7960 | 0.1342 | 0.9753 | 896 of 994 | 0 of 16 | passes |
| marrowind-1000 | quiet | `etx` | 0.9669 | 0.8833 | 0.9956 | 962 of 994 | 9 of 16 | passes |
| marrowind-1000 | alarm | `mta` | 0.9192 | 0.0142 | 0.9891 | 874 of 994 | 0 of 16 | passes |
| marrowind-1000 | alarm | `etx` | 0.9872 | 0.8664 | 0.9962 | 954 of 994 | 7 of 16 | passes |
| marrowind-1000 | unit-alarm | `mta` | 0.7670 | 0.0458 | 0.9634 | 817 of 994 | 0 of 16 | passes |
| marrowind-1000 | unit-alarm | `etx` | 0.9662 | 0.6023 | 0.9913 | 936 of 994 | 6 of 16 | passes |
| pilot | quiet | `mta` | 0.9727 | 0.9116 | 0.9949 | 64 of 69 | 1 of 3 | passes |
| pilot | quiet | `etx` | 0.9997 | 1.0000 | 0.9997 | 68 of 69 | 3 of 3 | passes |
| pilot | alarm | `mta` | 0.9172 | 0.6975 | 0.9752 | 63 of 69 | 1 of 3 | passes |
| pilot | alarm | `etx` | 0.9977 | 1.0000 | 0.9986 | 68 of 69 | 3 of 3 | passes |
| pilot | unit-alarm | `mta` | 0.9753 | 0.8252 | 0.9979 | 62 of 69 | 1 of 3 | passes |
| pilot | unit-alarm | `etx` | 1.0000 | 1.0000 | 1.0000 | 69 of 69 | 3 of 3 | passes |

`mta` refuses nearly all valves: at q = 0.99 Chebyshev's bound adds ten deviations, and a message that no parent's bound
fits is dropped. That makes this version's default weak, so capacity is also compared with its `etx`, and with today's
baselines (baselines.md).

The one broken promise was the valves' pooled rate under `etx` in `unit-alarm`: 0.9884 against 0.99. The controller then
watched each flow alone. It now watches classes too (status-rules.md).
