# What the fixes since 0.3.0 cost in share

All 31 cases were simulated again at 61d70ac5, on the three draws of 0.3.0's results, and audited. No run broke a promise.
The older columns were not run again. Each cell is the worst draw's share, share of priority 0, and share of loops held.

| site, radios, scenario | 0.2.0 (bb34710) | 0.3.0 (a04f4196) | 61d70ac5 |
|---|---|---|---|
| marrowind, 8 | 0.990, 0.995, 0.90 | 0.993, 1.000, 0.97 | 0.992, 1.000, 0.97 |
| marrowind, 2 | 0.646, 0.939, 0.15 | 0.943, 1.000, 0.95 | 0.936, 1.000, 0.97 |
| marrowind, 1 | 0.139, 0.526, 0.00 | 0.214, 0.971, 0.03 | 0.207, 0.955, 0.00 |
| works, 8 | 0.904, 0.752, 0.25 | 0.937, 0.900, 0.68 | 0.934, 0.923, 0.68 |
| works, 2 | 0.464, 0.593, 0.00 | 0.768, 0.964, 0.62 | 0.757, 0.963, 0.55 |
| skid, 2 | 0.316, 0.379, 0.00 | 0.960, 0.995, 0.73 | 0.959, 0.995, 0.77 |
| marrowind, 8, and a gateway dies | 0.792, 0.942, 0.30 | 0.953, 0.955, 0.80 | 0.957, 0.954, 0.70 |
| marrowind, 8, `unit-alarm` | 0.848, 0.978, 0.65 | 0.974, 1.000, 0.97 | 0.977, 1.000, 0.95 |
| marrowind, 8, `interference` | 0.995, 0.985, 0.68 | 0.983, 0.982, 0.85 | 0.982, 0.981, 0.90 |
| marrowind, 8, `herd` | 0.606, 0.902, 0.47 | 0.731, 0.917, 0.78 | 0.729, 0.909, 0.75 |
| marrowind, 2, `crash-in-alarm` | 0.554, 0.905, 0.03 | 0.873, 0.949, 0.80 | 0.822, 0.947, 0.78 |
| works, 8, `lost-gateway` | 0.714, 0.800, 0.10 | 0.861, 0.829, 0.35 | 0.892, 0.851, 0.45 |
| works, 8, `overload` | 0.659, 0.743, 0.23 | 0.829, 0.985, 0.70 | 0.814, 0.929, 0.65 |
| hall, `alarm` | 0.984, 1.000, 1.00 | 0.974, 1.000, 1.00 | 0.975, 1.000, 1.00 |
| hall, `overload` | 0.178, 0.555, 0.00 | 0.400, 0.994, 0.38 | 0.395, 0.996, 0.50 |
| twelve random sites, mean | 0.602, 0.735, 0.42 | 0.803, 0.931, 0.68 | 0.798, 0.917, 0.65 |
| random sites, worst | 0.001, 0.002, 0.00 | 0.325, 0.576, 0.00 | 0.311, 0.543, 0.00 |
| all 31 cases, mean | 0.668, 0.789, 0.40 | 0.842, 0.966, 0.75 | 0.837, 0.959, 0.74 |

The mean hardly moved, but it is lower. The largest falls are in `crash-in-alarm` with two radios, and in priority 0 of `works`' overload.
Neither was traced. Any change draws the runs anew, and the three draws of those two rows differ by 0.05 and more among themselves.
