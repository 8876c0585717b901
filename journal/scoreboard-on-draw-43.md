# The scoreboard after polls, probes and annexed cells

One run of each row on the unused draw 43, at d484781b and at 6d56762f. Each cell has the promised share, that of priority 0, and the share of loops held. No run broke a promise.

| means | d484781b | 6d56762f |
|---|---|---|
| all but the two groups below | 0.896, 0.984, 0.822 | 0.903, 0.982, 0.818 |
| `lossy` | 0.784, 0.922, 0.562 | 0.790, 0.924, 0.575 |
| `upset` | 0.822, 0.878, 0.384 | 0.883, 0.904, 0.555 |
| goals missed | 25 | 22 |

Only `upset` has clearly gained, and most in `late-gateway`. One run moves by up to 0.06, so the other means are no proof of a change.
The gains that [polls](mesh-polls.md) and [damaged frames](mesh-damaged-frames.md) showed on small plants have no row here. Marrowind with one radio has 0.42, against 0.50 on another seed.
Worse are `any` 4310 and 4311, the loops of `hall`'s overload, and priority 0 of `works` under loss and in a power dip. None of those was traced.

Of the swarm's seeds 1 to 400, 17 left a flow out after the faults at d484781b, and 19 at 6d56762f. None broke one of the four promises.

| row | d484781b | 6d56762f |
|---|---|---|
| `main:marrowind-r8/alarm` | 0.998, 1.000, 1.000 | 0.999, 1.000, 1.000 |
| `main:marrowind-r2/alarm` | 0.994, 1.000, 1.000 | 0.979, 1.000, 1.000 |
| `main:marrowind-r1/alarm` | 0.375, 1.000, 0.500 | 0.423, 0.994, 0.350 |
| `main:marrowind-r8/unit-alarm` | 0.983, 1.000, 1.000 | 0.992, 1.000, 0.950 |
| `main:works-4301-r8/alarm` | 0.953, 0.999, 0.850 | 0.955, 1.000, 0.800 |
| `main:works-4302-r8/alarm` | 0.961, 0.998, 0.675 | 0.988, 1.000, 0.925 |
| `main:works-4301-r2/alarm` | 0.814, 0.969, 0.550 | 0.840, 0.992, 0.750 |
| `main:works-4302-r2/alarm` | 0.887, 0.986, 0.525 | 0.897, 0.989, 0.625 |
| `small:hall-4301/alarm` | 0.990, 1.000, 1.000 | 0.999, 1.000, 1.000 |
| `small:rack-4301/alarm` | 0.994, 1.000, 1.000 | 1.000, 1.000, 1.000 |
| `small:yard-4301/alarm` | 0.998, 0.999, 0.889 | 0.999, 1.000, 1.000 |
| `small:skid-4301/alarm` | 0.965, 0.994, 0.733 | 0.999, 1.000, 1.000 |
| `fault:marrowind-r8/crash-in-alarm` | 0.958, 0.971, 0.750 | 0.959, 0.968, 0.775 |
| `fault:marrowind-r2/crash-in-alarm` | 0.930, 0.947, 0.825 | 0.920, 0.948, 0.800 |
| `fault:marrowind-r8/herd` | 0.738, 0.932, 0.825 | 0.764, 0.931, 0.800 |
| `fault:marrowind-r8/interference` | 0.999, 1.000, 0.950 | 0.995, 0.982, 0.900 |
| `fault:works-4301-r8/lost-gateway` | 0.889, 0.904, 0.475 | 0.892, 0.904, 0.675 |
| `fault:works-4301-r8/overload` | 0.753, 1.000, 0.775 | 0.764, 0.999, 0.675 |
| `fault:hall-4301/overload` | 0.487, 1.000, 0.875 | 0.509, 0.992, 0.500 |
| `any:any-4301/alarm` | 0.988, 1.000, 1.000 | 0.975, 0.999, 1.000 |
| `any:any-4302/alarm` | 0.850, 0.999, 0.889 | 0.860, 0.984, 0.556 |
| `any:any-4303/alarm` | 0.960, 0.989, 0.933 | 0.998, 1.000, 1.000 |
| `any:any-4304/alarm` | 0.893, 1.000, 1.000 | 0.914, 1.000, 1.000 |
| `any:any-4305/alarm` | 0.988, 1.000, 1.000 | 0.990, 0.998, 0.900 |
| `any:any-4306/alarm` | 0.938, 1.000, 1.000 | 0.912, 0.994, 0.889 |
| `any:any-4307/alarm` | 0.989, 0.995, 0.867 | 0.985, 0.999, 1.000 |
| `any:any-4308/alarm` | 0.937, 1.000, 1.000 | 0.928, 1.000, 1.000 |
| `any:any-4309/alarm` | 0.845, 0.972, 0.500 | 0.924, 0.967, 0.600 |
| `any:any-4310/alarm` | 0.930, 0.920, 0.778 | 0.849, 0.944, 0.556 |
| `any:any-4311/alarm` | 0.821, 0.948, 0.433 | 0.780, 0.873, 0.333 |
| `any:any-4312/alarm` | 0.971, 0.999, 0.875 | 0.997, 1.000, 1.000 |
| `lossy:marrowind-r8/alarm` | 0.910, 0.994, 0.800 | 0.918, 0.989, 0.825 |
| `lossy:marrowind-r2/alarm` | 0.432, 0.885, 0.050 | 0.487, 0.948, 0.075 |
| `lossy:works-4301-r8/alarm` | 0.601, 0.810, 0.050 | 0.613, 0.753, 0.025 |
| `lossy:hall-4301/alarm` | 0.891, 1.000, 1.000 | 0.873, 1.000, 1.000 |
| `lossy:rack-4301/alarm` | 0.954, 1.000, 0.900 | 0.964, 1.000, 1.000 |
| `lossy:yard-4301/alarm` | 0.994, 0.999, 1.000 | 0.997, 0.999, 1.000 |
| `lossy:skid-4301/alarm` | 0.704, 0.762, 0.133 | 0.676, 0.780, 0.100 |
| `upset:works-4301/late-gateway` | 0.777, 0.879, 0.275 | 0.844, 0.867, 0.350 |
| `upset:works-4301/power-dip` | 0.862, 0.892, 0.575 | 0.878, 0.828, 0.575 |
| `upset:hall-4301/late-gateway` | 0.895, 0.994, 0.250 | 0.977, 1.000, 1.000 |
| `upset:hall-4301/power-dip` | 0.894, 0.988, 0.250 | 0.931, 0.983, 0.500 |
| `upset:yard-4301/late-gateway` | 0.636, 0.743, 0.556 | 0.764, 0.857, 0.556 |
| `upset:yard-4301/power-dip` | 0.970, 0.945, 0.667 | 0.964, 0.934, 0.556 |
| `upset:skid-4301/late-gateway` | 0.644, 0.680, 0.000 | 0.748, 0.820, 0.267 |
| `upset:skid-4301/power-dip` | 0.895, 0.905, 0.500 | 0.956, 0.946, 0.633 |
