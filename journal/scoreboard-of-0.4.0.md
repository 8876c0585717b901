# The scoreboard of 0.4.0

Three unused draws, 51 to 53, of the first version (e4936cc), the last release (779c9f2a) and fba2c6e0. Each cell has the promised share, that of priority 0, and the share of loops held.
The only later change to the protocol is the [leap over lost terms](valve-ownership.md), which needs two lost disks.

| means | draw | 779c9f2a | fba2c6e0 |
|---|---|---|---|
| all but the two groups below | 51 | 0.851, 0.962, 0.77 | 0.891, 0.962, 0.85 |
| all but the two groups below | 52 | 0.860, 0.972, 0.75 | 0.900, 0.982, 0.81 |
| all but the two groups below | 53 | 0.864, 0.976, 0.77 | 0.901, 0.987, 0.82 |
| `lossy` | 51 | 0.555, 0.875, 0.37 | 0.819, 0.965, 0.59 |
| `lossy` | 52 | 0.564, 0.886, 0.33 | 0.823, 0.943, 0.50 |
| `lossy` | 53 | 0.547, 0.870, 0.31 | 0.829, 0.967, 0.60 |
| `upset` | 51 | 0.842, 0.891, 0.52 | 0.920, 0.936, 0.54 |
| `upset` | 52 | 0.827, 0.876, 0.42 | 0.900, 0.923, 0.51 |
| `upset` | 53 | 0.852, 0.893, 0.49 | 0.918, 0.941, 0.55 |

The share gained in every group on every draw. Priority 0 of draw 51 did not, because of `any` 5102, which fell from 0.958 to 0.664. One valve there is commanded every 14 ms, across four hops. It is never promised now, and only 26% of its commands are on time. Which change did that was not traced.
Marrowind with 8 radios, `hall`'s overload and the power dips have hardly moved. Goals missed, of 35: 31, 28 and 28 before, and 21, 23 and 22 now.

The first version broke the promise of no silent misses in 59 of its 114 runs, and those score 0. It ran on its own radio model, and of Marrowind only the plain alarm with 8 and 2 radios, since each such run takes it about six minutes.
The other two broke no promise.

| row | e4936cc | 779c9f2a | fba2c6e0 |
|---|---|---|---|
| `main:marrowind-r8/alarm`, draw 51 | broken | 0.997, 1.000, 1.00 | 0.998, 1.000, 0.97 |
| `main:marrowind-r8/alarm`, draw 52 | broken | 0.995, 1.000, 1.00 | 0.985, 1.000, 1.00 |
| `main:marrowind-r8/alarm`, draw 53 | broken | 0.993, 1.000, 1.00 | 0.999, 1.000, 1.00 |
| `main:marrowind-r2/alarm`, draw 51 | 0.001, 0.000, 0.00 | 0.943, 1.000, 1.00 | 0.982, 1.000, 1.00 |
| `main:marrowind-r2/alarm`, draw 52 | 0.001, 0.000, 0.00 | 0.958, 1.000, 1.00 | 0.990, 1.000, 0.95 |
| `main:marrowind-r2/alarm`, draw 53 | 0.001, 0.000, 0.00 | 0.960, 1.000, 1.00 | 0.974, 1.000, 0.95 |
| `main:marrowind-r1/alarm`, draw 51 | not run | 0.258, 0.994, 0.10 | 0.466, 1.000, 0.53 |
| `main:marrowind-r1/alarm`, draw 52 | not run | 0.234, 0.999, 0.03 | 0.476, 1.000, 0.38 |
| `main:marrowind-r1/alarm`, draw 53 | not run | 0.243, 0.984, 0.00 | 0.484, 1.000, 0.72 |
| `main:marrowind-r8/unit-alarm`, draw 51 | not run | 0.976, 1.000, 1.00 | 0.982, 1.000, 0.93 |
| `main:marrowind-r8/unit-alarm`, draw 52 | not run | 0.985, 1.000, 0.95 | 0.980, 1.000, 0.95 |
| `main:marrowind-r8/unit-alarm`, draw 53 | not run | 0.980, 1.000, 1.00 | 0.980, 1.000, 1.00 |
| `main:works-5101-r8/alarm`, draw 51 | broken | 0.970, 0.956, 0.80 | 0.995, 1.000, 1.00 |
| `main:works-5201-r8/alarm`, draw 52 | broken | 0.985, 1.000, 1.00 | 0.992, 1.000, 0.97 |
| `main:works-5301-r8/alarm`, draw 53 | broken | 0.936, 0.979, 0.75 | 0.940, 1.000, 0.72 |
| `main:works-5102-r8/alarm`, draw 51 | broken | 0.984, 1.000, 0.97 | 0.991, 0.989, 0.85 |
| `main:works-5202-r8/alarm`, draw 52 | broken | 0.911, 0.959, 0.45 | 0.936, 0.994, 0.55 |
| `main:works-5302-r8/alarm`, draw 53 | broken | 0.972, 0.998, 0.93 | 0.988, 0.996, 0.78 |
| `main:works-5101-r2/alarm`, draw 51 | 0.001, 0.000, 0.00 | 0.862, 0.970, 0.72 | 0.926, 0.999, 0.90 |
| `main:works-5201-r2/alarm`, draw 52 | 0.002, 0.001, 0.00 | 0.820, 0.992, 0.70 | 0.881, 1.000, 0.95 |
| `main:works-5301-r2/alarm`, draw 53 | 0.001, 0.000, 0.00 | 0.752, 0.934, 0.60 | 0.837, 0.995, 0.85 |
| `main:works-5102-r2/alarm`, draw 51 | 0.001, 0.001, 0.00 | 0.720, 0.964, 0.33 | 0.908, 0.977, 0.82 |
| `main:works-5202-r2/alarm`, draw 52 | 0.001, 0.000, 0.00 | 0.809, 0.990, 0.68 | 0.889, 0.998, 0.80 |
| `main:works-5302-r2/alarm`, draw 53 | 0.002, 0.000, 0.00 | 0.748, 0.948, 0.53 | 0.872, 0.997, 0.80 |
| `small:hall-5101/alarm`, draw 51 | 0.085, 0.000, 0.00 | 0.971, 1.000, 1.00 | 0.964, 1.000, 1.00 |
| `small:hall-5201/alarm`, draw 52 | 0.086, 0.000, 0.00 | 0.940, 1.000, 1.00 | 0.979, 1.000, 1.00 |
| `small:hall-5301/alarm`, draw 53 | broken | 0.991, 1.000, 1.00 | 0.987, 1.000, 0.75 |
| `small:rack-5101/alarm`, draw 51 | 0.087, 0.048, 0.00 | 1.000, 1.000, 1.00 | 1.000, 1.000, 1.00 |
| `small:rack-5201/alarm`, draw 52 | broken | 1.000, 1.000, 1.00 | 1.000, 1.000, 1.00 |
| `small:rack-5301/alarm`, draw 53 | 0.139, 0.028, 0.00 | 1.000, 1.000, 1.00 | 1.000, 1.000, 1.00 |
| `small:yard-5101/alarm`, draw 51 | broken | 1.000, 1.000, 1.00 | 0.999, 1.000, 1.00 |
| `small:yard-5201/alarm`, draw 52 | broken | 0.999, 0.991, 0.89 | 1.000, 1.000, 1.00 |
| `small:yard-5301/alarm`, draw 53 | broken | 1.000, 1.000, 1.00 | 0.998, 1.000, 1.00 |
| `small:skid-5101/alarm`, draw 51 | 0.011, 0.000, 0.00 | 0.926, 0.999, 0.77 | 0.996, 1.000, 0.97 |
| `small:skid-5201/alarm`, draw 52 | 0.010, 0.000, 0.00 | 0.982, 0.999, 0.90 | 0.998, 1.000, 0.97 |
| `small:skid-5301/alarm`, draw 53 | 0.013, 0.000, 0.00 | 0.996, 1.000, 1.00 | 0.999, 1.000, 1.00 |
| `fault:marrowind-r8/crash-in-alarm`, draw 51 | not run | 0.952, 0.960, 0.75 | 0.959, 0.965, 0.75 |
| `fault:marrowind-r8/crash-in-alarm`, draw 52 | not run | 0.955, 0.960, 0.78 | 0.951, 0.961, 0.75 |
| `fault:marrowind-r8/crash-in-alarm`, draw 53 | not run | 0.954, 0.963, 0.80 | 0.957, 0.965, 0.78 |
| `fault:marrowind-r2/crash-in-alarm`, draw 51 | not run | 0.832, 0.947, 0.80 | 0.925, 0.948, 0.82 |
| `fault:marrowind-r2/crash-in-alarm`, draw 52 | not run | 0.841, 0.946, 0.82 | 0.921, 0.950, 0.80 |
| `fault:marrowind-r2/crash-in-alarm`, draw 53 | not run | 0.868, 0.948, 0.82 | 0.915, 0.947, 0.82 |
| `fault:marrowind-r8/herd`, draw 51 | not run | 0.725, 0.920, 0.82 | 0.753, 0.931, 0.78 |
| `fault:marrowind-r8/herd`, draw 52 | not run | 0.743, 0.903, 0.82 | 0.759, 0.930, 0.82 |
| `fault:marrowind-r8/herd`, draw 53 | not run | 0.735, 0.918, 0.82 | 0.740, 0.939, 0.82 |
| `fault:marrowind-r8/interference`, draw 51 | not run | 0.989, 0.998, 0.93 | 0.998, 0.998, 0.93 |
| `fault:marrowind-r8/interference`, draw 52 | not run | 0.988, 0.996, 0.90 | 0.996, 0.992, 0.88 |
| `fault:marrowind-r8/interference`, draw 53 | not run | 0.989, 0.985, 0.93 | 0.995, 0.988, 0.90 |
| `fault:works-5101-r8/lost-gateway`, draw 51 | broken | 0.908, 0.909, 0.65 | 0.932, 0.921, 0.78 |
| `fault:works-5201-r8/lost-gateway`, draw 52 | broken | 0.933, 0.940, 0.47 | 0.953, 0.972, 0.70 |
| `fault:works-5301-r8/lost-gateway`, draw 53 | broken | 0.857, 0.904, 0.30 | 0.877, 0.939, 0.60 |
| `fault:works-5101-r8/overload`, draw 51 | broken | 0.905, 0.981, 0.82 | 0.940, 1.000, 0.93 |
| `fault:works-5201-r8/overload`, draw 52 | broken | 0.936, 1.000, 1.00 | 0.960, 1.000, 0.90 |
| `fault:works-5301-r8/overload`, draw 53 | broken | 0.821, 0.989, 0.80 | 0.878, 1.000, 0.80 |
| `fault:hall-5101/overload`, draw 51 | 0.040, 0.000, 0.00 | 0.436, 0.959, 0.62 | 0.451, 0.994, 0.50 |
| `fault:hall-5201/overload`, draw 52 | 0.049, 0.000, 0.00 | 0.349, 0.998, 0.12 | 0.398, 0.982, 0.12 |
| `fault:hall-5301/overload`, draw 53 | broken | 0.462, 1.000, 0.50 | 0.423, 0.998, 0.38 |
| `any:any-5101/alarm`, draw 51 | 0.676, 0.188, 0.00 | 0.966, 1.000, 1.00 | 0.993, 1.000, 1.00 |
| `any:any-5201/alarm`, draw 52 | broken | 0.984, 1.000, 1.00 | 0.993, 0.998, 1.00 |
| `any:any-5301/alarm`, draw 53 | broken | 0.929, 0.908, 0.50 | 0.947, 0.976, 0.80 |
| `any:any-5102/alarm`, draw 51 | 0.038, 0.001, 0.00 | 0.853, 0.958, 0.56 | 0.858, 0.664, 0.78 |
| `any:any-5202/alarm`, draw 52 | broken | 0.977, 0.999, 0.89 | 0.955, 1.000, 1.00 |
| `any:any-5302/alarm`, draw 53 | broken | 0.908, 0.940, 0.78 | 0.902, 0.950, 0.78 |
| `any:any-5103/alarm`, draw 51 | 0.021, 0.000, 0.00 | 0.482, 0.865, 0.03 | 0.666, 0.843, 0.37 |
| `any:any-5203/alarm`, draw 52 | 0.010, 0.000, 0.00 | 0.980, 0.999, 0.93 | 0.997, 1.000, 1.00 |
| `any:any-5303/alarm`, draw 53 | 0.001, 0.000, 0.00 | 0.674, 0.934, 0.13 | 0.971, 0.978, 0.80 |
| `any:any-5104/alarm`, draw 51 | 0.310, 0.000, 0.00 | 0.870, 1.000, 0.62 | 0.888, 1.000, 1.00 |
| `any:any-5204/alarm`, draw 52 | 0.024, 0.000, 0.00 | 0.435, 0.696, 0.00 | 0.507, 0.824, 0.00 |
| `any:any-5304/alarm`, draw 53 | 0.225, 0.000, 0.00 | 0.895, 1.000, 1.00 | 0.870, 1.000, 1.00 |
| `any:any-5105/alarm`, draw 51 | broken | 0.873, 0.949, 0.80 | 0.921, 0.994, 0.80 |
| `any:any-5205/alarm`, draw 52 | broken | 0.906, 1.000, 1.00 | 0.984, 1.000, 1.00 |
| `any:any-5305/alarm`, draw 53 | broken | 0.939, 0.977, 0.90 | 0.969, 1.000, 1.00 |
| `any:any-5106/alarm`, draw 51 | broken | 0.971, 1.000, 1.00 | 0.966, 1.000, 1.00 |
| `any:any-5206/alarm`, draw 52 | broken | 0.966, 0.999, 0.89 | 0.994, 1.000, 1.00 |
| `any:any-5306/alarm`, draw 53 | broken | 0.948, 0.998, 0.89 | 0.964, 0.999, 0.89 |
| `any:any-5107/alarm`, draw 51 | 0.058, 0.000, 0.00 | 0.946, 0.998, 0.93 | 0.949, 1.000, 1.00 |
| `any:any-5207/alarm`, draw 52 | 0.027, 0.000, 0.00 | 0.792, 0.952, 0.40 | 0.947, 0.999, 0.97 |
| `any:any-5307/alarm`, draw 53 | 0.006, 0.000, 0.00 | 0.954, 0.977, 0.80 | 0.989, 1.000, 0.87 |
| `any:any-5108/alarm`, draw 51 | broken | 0.985, 1.000, 1.00 | 0.994, 1.000, 1.00 |
| `any:any-5208/alarm`, draw 52 | 0.037, 0.000, 0.00 | 0.836, 0.977, 0.62 | 0.896, 1.000, 0.75 |
| `any:any-5308/alarm`, draw 53 | broken | 0.728, 1.000, 0.88 | 0.793, 0.991, 0.38 |
| `any:any-5109/alarm`, draw 51 | broken | 0.973, 0.992, 0.90 | 0.951, 1.000, 1.00 |
| `any:any-5209/alarm`, draw 52 | 0.375, 0.063, 0.00 | 0.994, 1.000, 1.00 | 0.973, 0.995, 1.00 |
| `any:any-5309/alarm`, draw 53 | 0.310, 0.033, 0.00 | 0.973, 0.999, 1.00 | 0.956, 0.998, 0.60 |
| `any:any-5110/alarm`, draw 51 | 0.012, 0.000, 0.00 | 0.821, 0.998, 0.89 | 0.781, 1.000, 0.89 |
| `any:any-5210/alarm`, draw 52 | 0.511, 0.144, 0.00 | 0.968, 1.000, 1.00 | 0.983, 1.000, 1.00 |
| `any:any-5310/alarm`, draw 53 | broken | 0.886, 0.998, 0.78 | 0.912, 0.996, 0.89 |
| `any:any-5111/alarm`, draw 51 | broken | 0.473, 0.509, 0.07 | 0.578, 0.613, 0.20 |
| `any:any-5211/alarm`, draw 52 | 0.059, 0.001, 0.00 | 0.937, 0.986, 0.93 | 0.994, 1.000, 1.00 |
| `any:any-5311/alarm`, draw 53 | 0.031, 0.000, 0.00 | 0.837, 0.968, 0.33 | 0.923, 0.988, 0.93 |
| `any:any-5112/alarm`, draw 51 | 0.081, 0.000, 0.00 | 0.828, 1.000, 0.88 | 0.918, 1.000, 0.88 |
| `any:any-5212/alarm`, draw 52 | 0.068, 0.000, 0.00 | 0.524, 0.865, 0.00 | 0.638, 0.851, 0.00 |
| `any:any-5312/alarm`, draw 53 | broken | 0.868, 1.000, 1.00 | 0.887, 0.966, 0.88 |
| `lossy:marrowind-r8/alarm`, draw 51 | not run | 0.630, 0.995, 0.38 | 0.934, 0.996, 0.68 |
| `lossy:marrowind-r8/alarm`, draw 52 | not run | 0.641, 0.995, 0.47 | 0.957, 0.995, 0.82 |
| `lossy:marrowind-r8/alarm`, draw 53 | not run | 0.640, 1.000, 0.33 | 0.937, 1.000, 0.82 |
| `lossy:marrowind-r2/alarm`, draw 51 | not run | 0.127, 0.873, 0.00 | 0.484, 0.960, 0.07 |
| `lossy:marrowind-r2/alarm`, draw 52 | not run | 0.143, 0.840, 0.00 | 0.475, 0.879, 0.03 |
| `lossy:marrowind-r2/alarm`, draw 53 | not run | 0.120, 0.885, 0.00 | 0.459, 0.951, 0.07 |
| `lossy:works-5101-r8/alarm`, draw 51 | broken | 0.405, 0.788, 0.00 | 0.792, 0.977, 0.38 |
| `lossy:works-5201-r8/alarm`, draw 52 | 0.034, 0.004, 0.00 | 0.413, 0.787, 0.05 | 0.821, 0.939, 0.15 |
| `lossy:works-5301-r8/alarm`, draw 53 | 0.031, 0.004, 0.00 | 0.289, 0.634, 0.00 | 0.668, 0.846, 0.15 |
| `lossy:hall-5101/alarm`, draw 51 | broken | 0.751, 0.977, 0.62 | 0.841, 1.000, 1.00 |
| `lossy:hall-5201/alarm`, draw 52 | 0.046, 0.000, 0.00 | 0.649, 0.973, 0.38 | 0.871, 1.000, 0.62 |
| `lossy:hall-5301/alarm`, draw 53 | broken | 0.762, 1.000, 0.50 | 0.908, 1.000, 0.62 |
| `lossy:rack-5101/alarm`, draw 51 | broken | 0.730, 1.000, 1.00 | 0.964, 1.000, 1.00 |
| `lossy:rack-5201/alarm`, draw 52 | broken | 0.772, 1.000, 1.00 | 0.969, 1.000, 1.00 |
| `lossy:rack-5301/alarm`, draw 53 | broken | 0.696, 0.956, 0.80 | 0.913, 1.000, 1.00 |
| `lossy:yard-5101/alarm`, draw 51 | broken | 0.911, 0.997, 0.56 | 0.990, 1.000, 0.89 |
| `lossy:yard-5201/alarm`, draw 52 | broken | 0.855, 0.940, 0.44 | 0.981, 0.959, 0.78 |
| `lossy:yard-5301/alarm`, draw 53 | broken | 0.897, 0.999, 0.56 | 0.977, 0.996, 0.78 |
| `lossy:skid-5101/alarm`, draw 51 | 0.004, 0.000, 0.00 | 0.331, 0.497, 0.00 | 0.730, 0.825, 0.10 |
| `lossy:skid-5201/alarm`, draw 52 | 0.008, 0.000, 0.00 | 0.475, 0.667, 0.00 | 0.687, 0.830, 0.10 |
| `lossy:skid-5301/alarm`, draw 53 | 0.007, 0.000, 0.00 | 0.422, 0.616, 0.00 | 0.944, 0.975, 0.77 |
| `upset:works-5101/late-gateway`, draw 51 | broken | 0.898, 0.944, 0.57 | 0.944, 0.990, 0.75 |
| `upset:works-5201/late-gateway`, draw 52 | broken | 0.849, 0.813, 0.60 | 0.878, 0.915, 0.68 |
| `upset:works-5301/late-gateway`, draw 53 | broken | 0.833, 0.808, 0.38 | 0.919, 0.967, 0.60 |
| `upset:works-5101/power-dip`, draw 51 | broken | 0.923, 0.892, 0.47 | 0.933, 0.874, 0.68 |
| `upset:works-5201/power-dip`, draw 52 | broken | 0.943, 0.954, 0.80 | 0.954, 0.921, 0.72 |
| `upset:works-5301/power-dip`, draw 53 | broken | 0.873, 0.914, 0.60 | 0.874, 0.933, 0.65 |
| `upset:hall-5101/late-gateway`, draw 51 | 0.063, 0.000, 0.00 | 0.862, 1.000, 1.00 | 0.928, 0.998, 0.75 |
| `upset:hall-5201/late-gateway`, draw 52 | 0.079, 0.000, 0.00 | 0.954, 1.000, 1.00 | 0.889, 0.995, 0.62 |
| `upset:hall-5301/late-gateway`, draw 53 | broken | 0.956, 1.000, 1.00 | 0.990, 1.000, 1.00 |
| `upset:hall-5101/power-dip`, draw 51 | 0.084, 0.000, 0.00 | 0.926, 0.952, 0.25 | 0.933, 0.970, 0.25 |
| `upset:hall-5201/power-dip`, draw 52 | 0.079, 0.000, 0.00 | 0.861, 0.946, 0.12 | 0.931, 0.955, 0.12 |
| `upset:hall-5301/power-dip`, draw 53 | broken | 0.928, 0.936, 0.12 | 0.876, 0.920, 0.00 |
| `upset:yard-5101/late-gateway`, draw 51 | broken | 0.733, 0.818, 0.67 | 0.927, 0.943, 0.67 |
| `upset:yard-5201/late-gateway`, draw 52 | broken | 0.667, 0.736, 0.00 | 0.750, 0.818, 0.67 |
| `upset:yard-5301/late-gateway`, draw 53 | broken | 0.706, 0.836, 0.67 | 0.839, 0.891, 0.56 |
| `upset:yard-5101/power-dip`, draw 51 | 0.448, 0.070, 0.00 | 0.932, 0.913, 0.56 | 0.955, 0.934, 0.56 |
| `upset:yard-5201/power-dip`, draw 52 | broken | 0.922, 0.900, 0.56 | 0.955, 0.903, 0.56 |
| `upset:yard-5301/power-dip`, draw 53 | broken | 0.929, 0.868, 0.56 | 0.956, 0.900, 0.44 |
| `upset:skid-5101/late-gateway`, draw 51 | 0.008, 0.000, 0.00 | 0.660, 0.732, 0.23 | 0.861, 0.909, 0.43 |
| `upset:skid-5201/late-gateway`, draw 52 | 0.010, 0.000, 0.00 | 0.553, 0.763, 0.00 | 0.908, 0.940, 0.33 |
| `upset:skid-5301/late-gateway`, draw 53 | 0.009, 0.000, 0.00 | 0.639, 0.820, 0.20 | 0.942, 0.961, 0.53 |
| `upset:skid-5101/power-dip`, draw 51 | 0.010, 0.000, 0.00 | 0.798, 0.878, 0.37 | 0.879, 0.874, 0.27 |
| `upset:skid-5201/power-dip`, draw 52 | 0.009, 0.000, 0.00 | 0.867, 0.893, 0.30 | 0.935, 0.934, 0.37 |
| `upset:skid-5301/power-dip`, draw 53 | 0.010, 0.000, 0.00 | 0.949, 0.961, 0.40 | 0.952, 0.955, 0.63 |
