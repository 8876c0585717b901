# The scoreboard after the cuts in upkeep

The release 0.4.0 (d508a24b) and e6169391 took turns on a quiet machine of 32 cores. They played three unused draws: all of 1501 and 1502, and only the small plants of 1503, for lack of time.
Each cell has the promised share, that of priority 0, and the share of loops held. Neither broke a promise in its 118 runs. Later fixes to valves, trials and the noise meter are not in these figures.

**The share gained 2 to 3 points, and three of the four goals are missed.**

| share | draws | d508a24b | e6169391 | goal | |
|---|---|---|---|---|---|
| all but `lossy` and `upset` | two | 0.890 | 0.911 | 0.92 | missed: 0.900 and 0.921 |
| its priority 0, and its loops | two | 0.980, 0.79 | 0.984, 0.83 | no lower | held on both draws |
| `any` | three | 0.880 | 0.910 | 0.94 | missed: 0.888, 0.949 and 0.894 |
| `lossy` | two | 0.816 | 0.845 | 0.86 | missed: 0.853 and 0.836 |
| Marrowind, one radio | two | 0.450 | 0.557 | 0.55 | met in the mean: 0.539 and 0.575 |

The scoreboard's own goals missed, of 35: 22 and 25 before, and 22 and 22 now.
Each change's own gain, and what stands in the way, are in the entries on [receipts](bare-receipts.md), [heartbeats](mesh-heartbeats.md), [the band](rationing-the-band.md) and [the survey](mesh-noise-and-links.md).

## Paired differences

These are in points, with the standard error over rows. Rows that share a layout are not independent, so the errors may be too small.

| rows | pairs | d508a24b | e6169391 | share | priority 0 | loops |
|---|---|---|---|---|---|---|
| all but `lossy` and `upset`, two draws | 62 | 0.890, 0.980, 0.79 | 0.911, 0.984, 0.83 | +2.1 ± 0.6 | +0.4 ± 0.4 | +3.6 ± 1.7 |
| `main` | 16 | 0.891, 0.998, 0.84 | 0.910, 0.998, 0.87 | +1.8 ± 1.0 | +0.0 ± 0.1 | +3.0 ± 4.3 |
| `small` | 12 | 0.993, 0.999, 0.99 | 0.995, 0.998, 0.99 | +0.2 ± 0.2 | -0.1 ± 0.2 | -0.1 ± 1.2 |
| `fault` | 14 | 0.848, 0.970, 0.69 | 0.849, 0.971, 0.73 | +0.1 ± 0.6 | +0.1 ± 0.3 | +3.9 ± 3.2 |
| `any` | 36 | 0.880, 0.967, 0.76 | 0.910, 0.974, 0.80 | +3.0 ± 1.0 | +0.7 ± 0.8 | +3.1 ± 2.6 |
| `lossy`, two draws | 14 | 0.816, 0.952, 0.61 | 0.845, 0.971, 0.63 | +2.9 ± 1.6 | +1.9 ± 1.0 | +1.5 ± 3.5 |
| `lossy`, with the small plants of 1503 | 18 | 0.826, 0.948, 0.62 | 0.862, 0.971, 0.65 | +3.6 ± 1.5 | +2.4 ± 1.1 | +2.9 ± 3.1 |
| `upset` | 22 | 0.919, 0.936, 0.57 | 0.923, 0.942, 0.58 | +0.4 ± 0.5 | +0.7 ± 0.7 | +0.6 ± 1.7 |
| works, in any group but `lossy` | 16 | 0.929, 0.970, 0.75 | 0.927, 0.977, 0.72 | -0.3 ± 0.6 | +0.7 ± 0.8 | -2.3 ± 3.8 |

The gain is in `any`, in `lossy`, and in Marrowind with one or two radios. `fault`, `upset` and the works did not move beyond their noise.
`lossy` reaches 0.862 only with draw 1503, which lacks its three hard, large rows. That figure does not count for the goal.

| means | draw | d508a24b | e6169391 |
|---|---|---|---|
| all but `lossy` and `upset` | 1501 | 0.877, 0.981, 0.77 | 0.900, 0.984, 0.82 |
| all but `lossy` and `upset` | 1502 | 0.903, 0.979, 0.81 | 0.921, 0.984, 0.84 |
| `any` | 1501 | 0.850, 0.971, 0.71 | 0.888, 0.978, 0.78 |
| `any` | 1502 | 0.908, 0.963, 0.79 | 0.949, 0.978, 0.83 |
| `any` | 1503 | 0.883, 0.968, 0.79 | 0.894, 0.966, 0.78 |
| `lossy` | 1501 | 0.831, 0.962, 0.62 | 0.853, 0.973, 0.63 |
| `lossy` | 1502 | 0.801, 0.942, 0.60 | 0.836, 0.969, 0.62 |
| `lossy` | 1503, small plants | 0.862, 0.933, 0.64 | 0.924, 0.974, 0.72 |
| `upset` | 1501 | 0.923, 0.933, 0.61 | 0.938, 0.946, 0.63 |
| `upset` | 1502 | 0.912, 0.924, 0.55 | 0.912, 0.928, 0.52 |
| `upset` | 1503, small plants | 0.923, 0.954, 0.55 | 0.917, 0.956, 0.59 |

## Rows that got worse

The share rose in 75 rows and fell in 42. These lost over 2 points of the share or of priority 0, or over a fifth of their loops.
One run's share moves by up to 0.06 with any change, and none of these was repeated or traced. `any` 150302, 150102, 150106 and 150211 lost both share and priority 0, and 150307 lost 10 points of priority 0, so look at those first.

| row | d508a24b | e6169391 |
|---|---|---|
| `any:any-150302/alarm`, draw 1503 | 0.781, 0.965, 0.67 | 0.719, 0.945, 0.44 |
| `any:any-150102/alarm`, draw 1501 | 0.826, 0.993, 0.78 | 0.766, 0.911, 0.56 |
| `any:any-150106/alarm`, draw 1501 | 0.810, 0.999, 0.89 | 0.751, 0.926, 0.78 |
| `upset:skid-150201/power-dip`, draw 1502 | 0.939, 0.922, 0.43 | 0.899, 0.891, 0.27 |
| `main:works-150202-r2/alarm`, draw 1502 | 0.938, 1.000, 0.95 | 0.898, 1.000, 0.95 |
| `upset:hall-150301/late-gateway`, draw 1503 | 0.952, 1.000, 1.00 | 0.914, 1.000, 1.00 |
| `any:any-150211/alarm`, draw 1502 | 0.965, 0.976, 0.50 | 0.930, 0.917, 0.57 |
| `fault:hall-150201/overload`, draw 1502 | 0.457, 0.998, 0.38 | 0.423, 0.995, 0.25 |
| `upset:works-150201/power-dip`, draw 1502 | 0.936, 0.870, 0.70 | 0.909, 0.877, 0.60 |
| `fault:works-150201-r8/overload`, draw 1502 | 0.956, 1.000, 0.97 | 0.931, 0.998, 0.75 |
| `any:any-150312/alarm`, draw 1503 | 0.950, 1.000, 1.00 | 0.928, 1.000, 0.88 |
| `main:works-150201-r8/alarm`, draw 1502 | 0.988, 1.000, 1.00 | 0.967, 0.998, 0.72 |
| `any:any-150110/alarm`, draw 1501 | 0.956, 1.000, 1.00 | 0.936, 1.000, 1.00 |
| `fault:works-150201-r8/lost-gateway`, draw 1502 | 0.941, 0.972, 0.50 | 0.921, 0.950, 0.50 |
| `upset:yard-150101/power-dip`, draw 1501 | 0.946, 0.935, 0.56 | 0.939, 0.908, 0.56 |
| `any:any-150307/alarm`, draw 1503 | 0.921, 0.960, 0.80 | 0.918, 0.857, 0.47 |
| `any:any-150206/alarm`, draw 1502 | 0.797, 0.899, 0.67 | 0.805, 0.994, 0.44 |
| `any:any-150308/alarm`, draw 1503 | 0.813, 0.994, 0.88 | 0.827, 0.958, 0.88 |

## Every row

| row | d508a24b | e6169391 |
|---|---|---|
| `main:marrowind-r8/alarm`, draw 1501 | 1.000, 1.000, 1.00 | 0.991, 1.000, 0.97 |
| `main:marrowind-r8/alarm`, draw 1502 | 1.000, 1.000, 0.93 | 1.000, 1.000, 1.00 |
| `main:marrowind-r2/alarm`, draw 1501 | 0.975, 1.000, 1.00 | 0.992, 1.000, 1.00 |
| `main:marrowind-r2/alarm`, draw 1502 | 0.974, 1.000, 0.97 | 0.995, 1.000, 1.00 |
| `main:marrowind-r1/alarm`, draw 1501 | 0.441, 0.996, 0.42 | 0.539, 1.000, 0.75 |
| `main:marrowind-r1/alarm`, draw 1502 | 0.458, 1.000, 0.47 | 0.575, 0.998, 0.82 |
| `main:marrowind-r8/unit-alarm`, draw 1501 | 0.981, 1.000, 0.95 | 0.995, 1.000, 0.97 |
| `main:marrowind-r8/unit-alarm`, draw 1502 | 0.989, 1.000, 0.88 | 0.996, 1.000, 1.00 |
| `main:works-150101-r8/alarm`, draw 1501 | 0.987, 1.000, 0.75 | 0.984, 1.000, 0.93 |
| `main:works-150201-r8/alarm`, draw 1502 | 0.988, 1.000, 1.00 | 0.967, 0.998, 0.72 |
| `main:works-150102-r8/alarm`, draw 1501 | 0.977, 1.000, 0.90 | 0.981, 0.997, 0.72 |
| `main:works-150202-r8/alarm`, draw 1502 | 0.966, 0.997, 0.85 | 0.991, 1.000, 0.97 |
| `main:works-150101-r2/alarm`, draw 1501 | 0.872, 0.986, 0.75 | 0.917, 0.996, 0.78 |
| `main:works-150201-r2/alarm`, draw 1502 | 0.842, 0.991, 0.72 | 0.838, 0.992, 0.62 |
| `main:works-150102-r2/alarm`, draw 1501 | 0.878, 1.000, 0.95 | 0.899, 0.995, 0.75 |
| `main:works-150202-r2/alarm`, draw 1502 | 0.938, 1.000, 0.95 | 0.898, 1.000, 0.95 |
| `small:hall-150101/alarm`, draw 1501 | 0.990, 1.000, 1.00 | 0.998, 1.000, 1.00 |
| `small:hall-150201/alarm`, draw 1502 | 0.961, 1.000, 1.00 | 0.978, 1.000, 1.00 |
| `small:hall-150301/alarm`, draw 1503 | 0.977, 1.000, 1.00 | 0.975, 1.000, 1.00 |
| `small:rack-150101/alarm`, draw 1501 | 1.000, 1.000, 1.00 | 1.000, 1.000, 1.00 |
| `small:rack-150201/alarm`, draw 1502 | 1.000, 1.000, 1.00 | 1.000, 1.000, 1.00 |
| `small:rack-150301/alarm`, draw 1503 | 1.000, 1.000, 1.00 | 1.000, 1.000, 1.00 |
| `small:yard-150101/alarm`, draw 1501 | 1.000, 1.000, 1.00 | 0.999, 0.982, 0.89 |
| `small:yard-150201/alarm`, draw 1502 | 1.000, 1.000, 1.00 | 0.997, 1.000, 1.00 |
| `small:yard-150301/alarm`, draw 1503 | 0.999, 1.000, 1.00 | 0.999, 1.000, 1.00 |
| `small:skid-150101/alarm`, draw 1501 | 0.999, 1.000, 1.00 | 0.999, 1.000, 1.00 |
| `small:skid-150201/alarm`, draw 1502 | 0.995, 0.993, 0.93 | 0.998, 1.000, 1.00 |
| `small:skid-150301/alarm`, draw 1503 | 0.995, 1.000, 0.97 | 0.999, 1.000, 1.00 |
| `fault:marrowind-r8/crash-in-alarm`, draw 1501 | 0.962, 0.962, 0.75 | 0.960, 0.963, 0.78 |
| `fault:marrowind-r8/crash-in-alarm`, draw 1502 | 0.965, 0.965, 0.75 | 0.965, 0.966, 0.78 |
| `fault:marrowind-r2/crash-in-alarm`, draw 1501 | 0.919, 0.948, 0.82 | 0.936, 0.949, 0.82 |
| `fault:marrowind-r2/crash-in-alarm`, draw 1502 | 0.917, 0.950, 0.78 | 0.941, 0.948, 0.82 |
| `fault:marrowind-r8/herd`, draw 1501 | 0.733, 0.936, 0.80 | 0.740, 0.924, 0.82 |
| `fault:marrowind-r8/herd`, draw 1502 | 0.747, 0.930, 0.75 | 0.749, 0.938, 0.82 |
| `fault:marrowind-r8/interference`, draw 1501 | 0.997, 0.998, 0.85 | 0.998, 0.996, 0.90 |
| `fault:marrowind-r8/interference`, draw 1502 | 0.997, 0.990, 0.90 | 0.998, 1.000, 1.00 |
| `fault:works-150101-r8/lost-gateway`, draw 1501 | 0.921, 0.959, 0.42 | 0.932, 0.968, 0.65 |
| `fault:works-150201-r8/lost-gateway`, draw 1502 | 0.941, 0.972, 0.50 | 0.921, 0.950, 0.50 |
| `fault:works-150101-r8/overload`, draw 1501 | 0.931, 1.000, 0.82 | 0.918, 1.000, 0.90 |
| `fault:works-150201-r8/overload`, draw 1502 | 0.956, 1.000, 0.97 | 0.931, 0.998, 0.75 |
| `fault:hall-150101/overload`, draw 1501 | 0.428, 0.972, 0.12 | 0.475, 1.000, 0.38 |
| `fault:hall-150201/overload`, draw 1502 | 0.457, 0.998, 0.38 | 0.423, 0.995, 0.25 |
| `any:any-150101/alarm`, draw 1501 | 0.979, 1.000, 0.90 | 0.969, 1.000, 1.00 |
| `any:any-150201/alarm`, draw 1502 | 0.985, 1.000, 1.00 | 0.985, 0.998, 1.00 |
| `any:any-150301/alarm`, draw 1503 | 0.999, 1.000, 0.90 | 1.000, 1.000, 1.00 |
| `any:any-150102/alarm`, draw 1501 | 0.826, 0.993, 0.78 | 0.766, 0.911, 0.56 |
| `any:any-150202/alarm`, draw 1502 | 0.917, 0.978, 0.78 | 0.915, 0.991, 0.78 |
| `any:any-150302/alarm`, draw 1503 | 0.781, 0.965, 0.67 | 0.719, 0.945, 0.44 |
| `any:any-150103/alarm`, draw 1501 | 0.940, 0.999, 0.83 | 0.998, 1.000, 1.00 |
| `any:any-150203/alarm`, draw 1502 | 0.740, 0.727, 0.27 | 0.840, 0.839, 0.27 |
| `any:any-150303/alarm`, draw 1503 | 0.836, 0.963, 0.43 | 0.920, 0.981, 0.67 |
| `any:any-150104/alarm`, draw 1501 | 0.879, 0.999, 0.88 | 0.892, 1.000, 1.00 |
| `any:any-150204/alarm`, draw 1502 | 0.913, 1.000, 1.00 | 0.992, 1.000, 1.00 |
| `any:any-150304/alarm`, draw 1503 | 0.892, 1.000, 1.00 | 0.945, 1.000, 1.00 |
| `any:any-150105/alarm`, draw 1501 | 0.962, 1.000, 1.00 | 0.974, 1.000, 1.00 |
| `any:any-150205/alarm`, draw 1502 | 0.974, 1.000, 1.00 | 0.987, 1.000, 1.00 |
| `any:any-150305/alarm`, draw 1503 | 0.959, 0.983, 0.80 | 0.944, 0.982, 0.70 |
| `any:any-150106/alarm`, draw 1501 | 0.810, 0.999, 0.89 | 0.751, 0.926, 0.78 |
| `any:any-150206/alarm`, draw 1502 | 0.797, 0.899, 0.67 | 0.805, 0.994, 0.44 |
| `any:any-150306/alarm`, draw 1503 | 0.649, 0.769, 0.22 | 0.637, 0.870, 0.33 |
| `any:any-150107/alarm`, draw 1501 | 0.703, 0.770, 0.07 | 0.847, 0.916, 0.23 |
| `any:any-150207/alarm`, draw 1502 | 0.913, 0.979, 0.60 | 0.990, 0.999, 1.00 |
| `any:any-150307/alarm`, draw 1503 | 0.921, 0.960, 0.80 | 0.918, 0.857, 0.47 |
| `any:any-150108/alarm`, draw 1501 | 0.674, 0.932, 0.25 | 0.759, 0.998, 0.25 |
| `any:any-150208/alarm`, draw 1502 | 0.892, 1.000, 1.00 | 0.996, 1.000, 1.00 |
| `any:any-150308/alarm`, draw 1503 | 0.813, 0.994, 0.88 | 0.827, 0.958, 0.88 |
| `any:any-150109/alarm`, draw 1501 | 0.986, 1.000, 1.00 | 0.990, 1.000, 1.00 |
| `any:any-150209/alarm`, draw 1502 | 0.984, 0.998, 1.00 | 0.992, 0.999, 1.00 |
| `any:any-150309/alarm`, draw 1503 | 0.979, 1.000, 1.00 | 0.979, 1.000, 1.00 |
| `any:any-150110/alarm`, draw 1501 | 0.956, 1.000, 1.00 | 0.936, 1.000, 1.00 |
| `any:any-150210/alarm`, draw 1502 | 0.838, 0.995, 0.78 | 0.957, 0.994, 0.89 |
| `any:any-150310/alarm`, draw 1503 | 0.865, 0.977, 0.78 | 0.915, 1.000, 1.00 |
| `any:any-150111/alarm`, draw 1501 | 0.831, 0.956, 0.33 | 0.928, 0.983, 0.50 |
| `any:any-150211/alarm`, draw 1502 | 0.965, 0.976, 0.50 | 0.930, 0.917, 0.57 |
| `any:any-150311/alarm`, draw 1503 | 0.951, 1.000, 1.00 | 0.996, 1.000, 1.00 |
| `any:any-150112/alarm`, draw 1501 | 0.647, 0.999, 0.62 | 0.846, 1.000, 1.00 |
| `any:any-150212/alarm`, draw 1502 | 0.982, 0.999, 0.88 | 0.994, 1.000, 1.00 |
| `any:any-150312/alarm`, draw 1503 | 0.950, 1.000, 1.00 | 0.928, 1.000, 0.88 |
| `lossy:marrowind-r8/alarm`, draw 1501 | 0.945, 0.997, 0.72 | 0.942, 0.999, 0.78 |
| `lossy:marrowind-r8/alarm`, draw 1502 | 0.955, 0.998, 0.93 | 0.940, 0.996, 0.80 |
| `lossy:marrowind-r2/alarm`, draw 1501 | 0.461, 0.946, 0.07 | 0.511, 0.947, 0.00 |
| `lossy:marrowind-r2/alarm`, draw 1502 | 0.486, 0.935, 0.10 | 0.509, 0.965, 0.03 |
| `lossy:works-150101-r8/alarm`, draw 1501 | 0.718, 0.881, 0.28 | 0.774, 0.900, 0.28 |
| `lossy:works-150201-r8/alarm`, draw 1502 | 0.722, 0.892, 0.33 | 0.739, 0.918, 0.30 |
| `lossy:hall-150101/alarm`, draw 1501 | 0.882, 1.000, 1.00 | 0.897, 1.000, 1.00 |
| `lossy:hall-150201/alarm`, draw 1502 | 0.818, 1.000, 1.00 | 0.832, 1.000, 1.00 |
| `lossy:hall-150301/alarm`, draw 1503 | 0.807, 1.000, 0.88 | 0.893, 1.000, 1.00 |
| `lossy:rack-150101/alarm`, draw 1501 | 0.960, 1.000, 1.00 | 0.952, 1.000, 1.00 |
| `lossy:rack-150201/alarm`, draw 1502 | 0.929, 1.000, 1.00 | 0.941, 1.000, 1.00 |
| `lossy:rack-150301/alarm`, draw 1503 | 0.929, 0.969, 0.60 | 0.919, 0.992, 0.70 |
| `lossy:yard-150101/alarm`, draw 1501 | 0.997, 1.000, 1.00 | 0.989, 0.999, 0.89 |
| `lossy:yard-150201/alarm`, draw 1502 | 0.988, 0.975, 0.78 | 0.971, 0.973, 0.78 |
| `lossy:yard-150301/alarm`, draw 1503 | 0.981, 0.999, 1.00 | 0.996, 1.000, 0.89 |
| `lossy:skid-150101/alarm`, draw 1501 | 0.856, 0.910, 0.30 | 0.904, 0.963, 0.47 |
| `lossy:skid-150201/alarm`, draw 1502 | 0.706, 0.791, 0.07 | 0.925, 0.929, 0.47 |
| `lossy:skid-150301/alarm`, draw 1503 | 0.732, 0.765, 0.10 | 0.889, 0.906, 0.30 |
| `upset:works-150101/late-gateway`, draw 1501 | 0.928, 0.972, 0.68 | 0.910, 0.972, 0.57 |
| `upset:works-150201/late-gateway`, draw 1502 | 0.909, 0.967, 0.47 | 0.893, 0.962, 0.50 |
| `upset:works-150101/power-dip`, draw 1501 | 0.901, 0.812, 0.50 | 0.935, 0.938, 0.65 |
| `upset:works-150201/power-dip`, draw 1502 | 0.936, 0.870, 0.70 | 0.909, 0.877, 0.60 |
| `upset:hall-150101/late-gateway`, draw 1501 | 0.966, 1.000, 1.00 | 0.986, 1.000, 1.00 |
| `upset:hall-150201/late-gateway`, draw 1502 | 0.904, 1.000, 1.00 | 0.917, 1.000, 1.00 |
| `upset:hall-150301/late-gateway`, draw 1503 | 0.952, 1.000, 1.00 | 0.914, 1.000, 1.00 |
| `upset:hall-150101/power-dip`, draw 1501 | 0.933, 0.988, 0.50 | 0.963, 0.992, 0.50 |
| `upset:hall-150201/power-dip`, draw 1502 | 0.891, 0.946, 0.25 | 0.898, 0.933, 0.12 |
| `upset:hall-150301/power-dip`, draw 1503 | 0.908, 0.987, 0.25 | 0.914, 0.986, 0.38 |
| `upset:yard-150101/late-gateway`, draw 1501 | 0.870, 0.895, 0.67 | 0.910, 0.890, 0.67 |
| `upset:yard-150201/late-gateway`, draw 1502 | 0.867, 0.879, 0.56 | 0.888, 0.902, 0.67 |
| `upset:yard-150301/late-gateway`, draw 1503 | 0.852, 0.898, 0.56 | 0.849, 0.913, 0.67 |
| `upset:yard-150101/power-dip`, draw 1501 | 0.946, 0.935, 0.56 | 0.939, 0.908, 0.56 |
| `upset:yard-150201/power-dip`, draw 1502 | 0.954, 0.890, 0.56 | 0.946, 0.900, 0.56 |
| `upset:yard-150301/power-dip`, draw 1503 | 0.947, 0.933, 0.56 | 0.949, 0.936, 0.56 |
| `upset:skid-150101/late-gateway`, draw 1501 | 0.873, 0.898, 0.27 | 0.898, 0.912, 0.30 |
| `upset:skid-150201/late-gateway`, draw 1502 | 0.897, 0.919, 0.47 | 0.946, 0.959, 0.47 |
| `upset:skid-150301/late-gateway`, draw 1503 | 0.931, 0.954, 0.43 | 0.928, 0.951, 0.43 |
| `upset:skid-150101/power-dip`, draw 1501 | 0.968, 0.963, 0.73 | 0.965, 0.957, 0.80 |
| `upset:skid-150201/power-dip`, draw 1502 | 0.939, 0.922, 0.43 | 0.899, 0.891, 0.27 |
| `upset:skid-150301/power-dip`, draw 1503 | 0.949, 0.955, 0.50 | 0.947, 0.951, 0.50 |
