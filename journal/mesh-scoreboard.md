# The planned mesh on the scoreboard

The first whole run, at 2c225e2: draw 0, cold and audited, one run of each row, with goals in brackets and the wall time on a busy machine. No promise was broken.
At bb34710 the old mesh's means are 0.692, 0.839 and 0.412.

```
                                         share (goal)   priority 0     loops held
main:marrowind-r8/alarm                  0.993 (0.995)  1.000 (0.995)  1.000 (0.97)  short  238 s
main:marrowind-r2/alarm                  0.778 (0.98)   0.652 (0.99)   0.075 (0.95)  short  245 s
main:marrowind-r1/alarm                  0.044 (0.7)    0.400 (0.99)   0.000 (0.9)   short  145 s
main:marrowind-r8/unit-alarm             0.990 (0.98)   1.000 (0.99)   1.000 (0.95)         226 s
main:works-1-r8/alarm                    0.982 (0.99)   0.932 (0.99)   0.675 (0.95)  short  209 s
main:works-2-r8/alarm                    0.910 (0.99)   0.960 (0.99)   0.400 (0.95)  short  211 s
main:works-1-r2/alarm                    0.458 (0.95)   0.364 (0.99)   0.000 (0.9)   short  205 s
main:works-2-r2/alarm                    0.488 (0.95)   0.362 (0.99)   0.000 (0.9)   short  196 s
small:hall-1/alarm                       0.940 (0.99)   0.991 (0.995)  0.875 (1)     short   25 s
small:rack-1/alarm                       1.000 (0.99)   1.000 (0.995)  1.000 (0.9)           22 s
small:yard-1/alarm                       0.914 (0.99)   0.980 (0.99)   0.889 (0.88)  short   28 s
small:skid-1/alarm                       0.693 (0.98)   0.596 (0.98)   0.167 (0.9)   short   25 s
fault:marrowind-r8/crash-in-alarm        0.795 (0.98)   0.839 (0.97)   0.450         short  293 s
fault:marrowind-r2/crash-in-alarm        0.324 (0.93)   0.283 (0.95)   0.000         short  290 s
fault:marrowind-r8/herd                  0.574 (0.85)   0.860 (0.95)   0.650         short  209 s
fault:marrowind-r8/interference          0.966 (0.995)  0.992 (0.99)   0.900 (0.9)   short  167 s
fault:works-1-r8/lost-gateway            0.729 (0.96)   0.784 (0.95)   0.175         short  232 s
fault:works-1-r8/overload                0.910 (0.95)   0.931 (0.99)   0.600 (0.9)   short  189 s
fault:hall-1/overload                    0.212 (0.5)    0.773 (0.99)   0.000 (0.85)  short   42 s
any:any-1/alarm                          0.982          0.999          1.000                 26 s
any:any-2/alarm                          0.926          0.975          0.667                 33 s
any:any-3/alarm                          0.880          0.825          0.333                 27 s
any:any-4/alarm                          0.423          0.829          0.000                 22 s
any:any-5/alarm                          0.341          0.318          0.000                 36 s
any:any-6/alarm                          0.706          0.789          0.444                 66 s
any:any-7/alarm                          0.128          0.082          0.000                 42 s
any:any-8/alarm                          0.972          0.976          0.875                 34 s
any:any-9/alarm                          0.559          0.803          0.300                 42 s
any:any-10/alarm                         0.983          1.000          1.000                 39 s
any:any-11/alarm                         0.956          0.941          0.567                 39 s
any:any-12/alarm                         0.973          1.000          1.000                 33 s
any: mean                                0.736 (0.9)    0.795 (0.95)   0.516 (0.8)   short
18 short, 0 broken; mean share 0.727, priority 0 0.782, loops 0.485
```

The first run of all, on 18 of these rows, gave means of 0.473, 0.514 and 0.169. What the changes between gained is in the other `mesh-*.md` files.

**What binds.** With two radios, the first ring's slots and the commands that pre-empt them (mesh-scheduler.md). With one, heartbeats and commands (mesh-upkeep.md). After a gateway's death, the delivery of the next plan (mesh-managing-plans.md).
It is not the default, since priority 0's mean is lower than the old mesh's and many rows lose over 0.02.

## What parcels cost a full gateway

Standby plans, repairs and the watch on noise each gained on their own cases, and together took Marrowind with two radios from 0.78 to 0.50. Leaving them out in turn, with 15 s of the alarm and one run each:

| left out | share | priority 0 | loops | frames to gateways that succeed |
|---|---|---|---|---|
| nothing | 0.496 | 0.491 | 0 | 85% |
| repairs | 0.521 | 0.540 | 0 | 86% |
| standby plans | 0.664 | 0.860 | 0.43 | 88% |
| both, noise checks, and waiting for wanted beacons | 0.670 | 0.900 | 0.55 | 87% |
| those, and every grant | 0.781 | 0.972 | 0.90 | 93% |

So the cause was parcels going down. About 15 grants a second at each gateway, or 25 pieces of a plan, were enough to cost its valves their promise.

## After that

At ccfc4ce: draw 0, on which it was tuned, cold and audited, one run of each row.

```
                                         share (goal)   priority 0     loops held
main:marrowind-r8/alarm                  0.993 (0.995)  1.000 (0.995)  0.975 (0.97)  short  279 s
main:marrowind-r2/alarm                  0.930 (0.98)   0.979 (0.99)   0.825 (0.95)  short  254 s
main:marrowind-r1/alarm                  0.134 (0.7)    0.938 (0.99)   0.000 (0.9)   short  173 s
main:marrowind-r8/unit-alarm             0.979 (0.98)   1.000 (0.99)   1.000 (0.95)  short  257 s
main:works-1-r8/alarm                    0.966 (0.99)   0.984 (0.99)   0.775 (0.95)  short  240 s
main:works-2-r8/alarm                    0.934 (0.99)   0.946 (0.99)   0.575 (0.95)  short  251 s
main:works-1-r2/alarm                    0.798 (0.95)   0.899 (0.99)   0.350 (0.9)   short  242 s
main:works-2-r2/alarm                    0.786 (0.95)   0.950 (0.99)   0.575 (0.9)   short  212 s
small:hall-1/alarm                       0.942 (0.99)   1.000 (0.995)  1.000 (1)     short   30 s
small:rack-1/alarm                       0.999 (0.99)   1.000 (0.995)  1.000 (0.9)           28 s
small:yard-1/alarm                       0.999 (0.99)   1.000 (0.99)   1.000 (0.88)          33 s
small:skid-1/alarm                       0.935 (0.98)   0.948 (0.98)   0.400 (0.9)   short   27 s
fault:marrowind-r8/crash-in-alarm        0.962 (0.98)   0.948 (0.97)   0.825         short  269 s
fault:marrowind-r2/crash-in-alarm        0.846 (0.93)   0.943 (0.95)   0.725         short  276 s
fault:marrowind-r8/herd                  0.740 (0.85)   0.899 (0.95)   0.775         short  230 s
fault:marrowind-r8/interference          0.970 (0.995)  1.000 (0.99)   0.975 (0.9)   short  192 s
fault:works-1-r8/lost-gateway            0.896 (0.96)   0.924 (0.95)   0.625         short  238 s
fault:works-1-r8/overload                0.876 (0.95)   0.972 (0.99)   0.700 (0.9)   short  236 s
fault:hall-1/overload                    0.393 (0.5)    0.998 (0.99)   0.375 (0.85)  short   46 s
any:any-1/alarm                          0.989          1.000          1.000                 32 s
any:any-2/alarm                          0.983          0.991          0.889                 39 s
any:any-3/alarm                          0.958          0.976          0.433                 29 s
any:any-4/alarm                          0.598          1.000          0.625                 28 s
any:any-5/alarm                          0.713          0.999          0.600                 39 s
any:any-6/alarm                          0.723          0.803          0.556                 62 s
any:any-7/alarm                          0.104          0.199          0.000                 31 s
any:any-8/alarm                          0.981          1.000          1.000                 22 s
any:any-9/alarm                          0.809          0.939          0.800                 32 s
any:any-10/alarm                         0.983          1.000          1.000                 36 s
any:any-11/alarm                         0.981          0.992          0.967                 29 s
any:any-12/alarm                         0.955          1.000          1.000                 25 s
any: mean                                0.815 (0.9)    0.908 (0.95)   0.739 (0.8)   short
18 short, 0 broken; mean share 0.834, priority 0 0.943, loops 0.721
```

Three rows still lose over 0.02 against bb34710: the shares of `hall` and `interference`, and priority 0 on `any` 6. On `hall`, flows are shed or marked `busy_relay` on paths of three and four hops.

On draw 12, which nothing was tuned on, the means at 946cde2 are 0.789, 0.896 and 0.578, and no promise broke. The large sites' shares are within 0.07 of draw 0. `skid` has 0.80, and the mean of `any` is 0.716, 0.798 and 0.367. Its worst sites have 0.07 and 0.30. bb34710 was not run on that draw.

## The default, from 6b00519c

Draw 0 at 9ab1db91. All three means are above bb34710's, and no row loses over 0.01 of its share or of priority 0's.

```
                                         share (goal)   priority 0     loops held
main:marrowind-r8/alarm                  0.996 (0.995)  1.000 (0.995)  1.000 (0.97)         284 s
main:marrowind-r2/alarm                  0.943 (0.98)   1.000 (0.99)   0.950 (0.95)  short  276 s
main:marrowind-r1/alarm                  0.241 (0.7)    0.994 (0.99)   0.000 (0.9)   short  207 s
main:marrowind-r8/unit-alarm             0.989 (0.98)   1.000 (0.99)   1.000 (0.95)         274 s
main:works-1-r8/alarm                    0.977 (0.99)   1.000 (0.99)   1.000 (0.95)  short  255 s
main:works-2-r8/alarm                    0.941 (0.99)   0.981 (0.99)   0.625 (0.95)  short  276 s
main:works-1-r2/alarm                    0.811 (0.95)   0.993 (0.99)   0.700 (0.9)   short  241 s
main:works-2-r2/alarm                    0.774 (0.95)   0.981 (0.99)   0.525 (0.9)   short  230 s
small:hall-1/alarm                       0.991 (0.99)   1.000 (0.995)  1.000 (1)             32 s
small:rack-1/alarm                       1.000 (0.99)   1.000 (0.995)  1.000 (0.9)           40 s
small:yard-1/alarm                       1.000 (0.99)   1.000 (0.99)   1.000 (0.88)          47 s
small:skid-1/alarm                       0.949 (0.98)   0.990 (0.98)   0.600 (0.9)   short   48 s
fault:marrowind-r8/crash-in-alarm        0.958 (0.98)   0.959 (0.97)   0.800         short  292 s
fault:marrowind-r2/crash-in-alarm        0.861 (0.93)   0.951 (0.95)   0.725         short  274 s
fault:marrowind-r8/herd                  0.734 (0.85)   0.919 (0.95)   0.800         short  230 s
fault:marrowind-r8/interference          0.988 (0.995)  0.997 (0.99)   0.925 (0.9)   short  209 s
fault:works-1-r8/lost-gateway            0.891 (0.96)   0.920 (0.95)   0.700         short  275 s
fault:works-1-r8/overload                0.871 (0.95)   1.000 (0.99)   0.900 (0.9)   short  245 s
fault:hall-1/overload                    0.429 (0.5)    0.996 (0.99)   0.250 (0.85)  short   41 s
any:any-1/alarm                          0.986          1.000          1.000                 26 s
any:any-2/alarm                          0.958          1.000          1.000                 37 s
any:any-3/alarm                          0.983          0.995          0.867                 34 s
any:any-4/alarm                          0.847          1.000          1.000                 23 s
any:any-5/alarm                          0.782          0.999          0.500                 41 s
any:any-6/alarm                          0.765          0.974          0.667                 47 s
any:any-7/alarm                          0.557          0.826          0.000                 31 s
any:any-8/alarm                          0.991          1.000          1.000                 28 s
any:any-9/alarm                          0.806          0.962          0.700                 33 s
any:any-10/alarm                         0.985          1.000          1.000                 38 s
any:any-11/alarm                         0.989          1.000          1.000                 31 s
any:any-12/alarm                         0.978          1.000          1.000                 31 s
any: mean                                0.885 (0.9)    0.980 (0.95)   0.811 (0.8)   short
15 short, 0 broken; mean share 0.870, priority 0 0.982, loops 0.782
```

Two earlier runs had means of 0.843, 0.957, 0.750 and 0.874, 0.978, 0.803. The first lost too much on `any` 5 and 10, and the second on Marrowind with one radio.

**Where the switch fell short of its conditions.**
- The swarm breaks no rule of the audit, but leaves a flow out on one seed in 28, where the unplanned mesh had one in 74.
- Four stories were changed, and a second reader ran the originals. `JammedGateways` and `CutLink` are as strict. `TheOnlyRelayLosesThirtyInAHundredUnseen` now loses more frames, since the old loss no longer breaks q. `DeafChannel` is looser, and its true equal is an expected failure.
- Five searches for known bugs now run only on `unplanned`. `test_returned_gateway` lost its floor of 0.7, which had hidden a far worse share.
- Two tests of `plan` have more sensors, since the planned mesh carries what they took for an overload.
- `priority0-overload` passed on its one seed for a while, and then had 0.4996. It is an expected failure as before, now over 20 seeds.

Any change of behaviour draws all seeded tests anew. These pass narrowly, or fail on other seeds: the swarm's 40, `failover.herd`, `test_chain`, the crowd of `test_regression`, `priority-inversion` and `root-blinks`.

On draw 13, which nothing was tuned on, the same program has means of 0.877, 0.985 and 0.793, and breaks no promise. The mean of `any` is 0.905, 0.992 and 0.875, with a worst share of 0.53. `hall` has 0.959.

## Three unseen draws, against bb34710

Draws 14, 15 and 16, on which nothing was tuned. The two programs ran alternately on an idle machine with 32 AMD EPYC cores, all 31 rows at once. No promise broke in the 186 runs.
Layout k of draw N is generated from 100 N + k, and the seed is N + 1. Each cell is the share, priority 0, loops held and wall seconds. a04f4196's draw 16 was slowed by the machine's host.

| bb34710 | draw 14 | draw 15 | draw 16 |
|---|---|---|---|
| marrowind-r8/alarm | 0.9903, 0.9953, 0.950, 212 | 0.9911, 0.9996, 0.975, 228 | 0.9902, 0.9969, 0.900, 226 |
| marrowind-r2/alarm | 0.6918, 0.9550, 0.200, 234 | 0.6987, 0.9831, 0.375, 245 | 0.6465, 0.9390, 0.150, 257 |
| marrowind-r1/alarm | 0.1610, 0.5523, 0.000, 178 | 0.1393, 0.6277, 0.000, 202 | 0.1643, 0.5257, 0.000, 191 |
| marrowind-r8/unit-alarm | 0.8475, 0.9915, 0.650, 210 | 0.8551, 0.9972, 0.800, 227 | 0.8568, 0.9775, 0.725, 221 |
| works-1-r8/alarm | 0.9201, 0.8491, 0.300, 197 | 0.9347, 0.9167, 0.375, 220 | 0.9429, 0.8906, 0.425, 205 |
| works-2-r8/alarm | 0.9342, 0.7946, 0.350, 208 | 0.9652, 0.8821, 0.475, 210 | 0.9040, 0.7517, 0.250, 218 |
| works-1-r2/alarm | 0.4944, 0.7002, 0.150, 197 | 0.4892, 0.6143, 0.000, 206 | 0.4914, 0.5930, 0.025, 200 |
| works-2-r2/alarm | 0.4792, 0.6318, 0.025, 189 | 0.5764, 0.6246, 0.000, 213 | 0.4644, 0.6408, 0.025, 199 |
| hall-1/alarm | 0.9962, 0.9998, 1.000, 21 | 0.9942, 0.9997, 1.000, 21 | 0.9835, 0.9998, 1.000, 23 |
| rack-1/alarm | 0.9948, 1.0000, 1.000, 43 | 0.9997, 1.0000, 1.000, 39 | 0.9925, 1.0000, 1.000, 43 |
| yard-1/alarm | 0.9897, 0.8886, 0.778, 44 | 0.9975, 0.9859, 0.778, 45 | 0.9899, 0.8688, 0.667, 52 |
| skid-1/alarm | 0.4487, 0.5150, 0.067, 37 | 0.3691, 0.5234, 0.000, 33 | 0.3161, 0.3793, 0.000, 38 |
| marrowind-r8/crash-in-alarm | 0.8113, 0.9424, 0.475, 219 | 0.8194, 0.9516, 0.500, 230 | 0.7917, 0.9460, 0.300, 232 |
| marrowind-r2/crash-in-alarm | 0.6083, 0.9099, 0.100, 241 | 0.6212, 0.9289, 0.200, 256 | 0.5538, 0.9054, 0.025, 257 |
| marrowind-r8/herd | 0.6217, 0.9046, 0.650, 162 | 0.6055, 0.9022, 0.475, 177 | 0.6055, 0.9057, 0.475, 171 |
| marrowind-r8/interference | 0.9953, 0.9847, 0.725, 143 | 0.9955, 0.9871, 0.675, 159 | 0.9979, 0.9967, 0.825, 144 |
| works-1-r8/lost-gateway | 0.7140, 0.8001, 0.100, 207 | 0.8505, 0.8553, 0.200, 232 | 0.7889, 0.8178, 0.225, 216 |
| works-1-r8/overload | 0.7248, 0.7433, 0.225, 190 | 0.6595, 0.8050, 0.400, 214 | 0.8056, 0.9295, 0.275, 197 |
| hall-1/overload | 0.1811, 0.5547, 0.000, 41 | 0.1784, 0.7716, 0.000, 37 | 0.2073, 0.5786, 0.000, 45 |
| any-1/alarm | 0.7886, 0.9836, 0.400, 33 | 0.8793, 0.9995, 0.900, 33 | 0.9608, 0.9994, 1.000, 46 |
| any-2/alarm | 0.4088, 0.6396, 0.111, 47 | 0.8690, 0.9273, 0.556, 39 | 0.3535, 0.4628, 0.333, 53 |
| any-3/alarm | 0.9298, 0.9233, 0.267, 50 | 0.0061, 0.0083, 0.000, 40 | 0.0590, 0.0973, 0.000, 34 |
| any-4/alarm | 0.8669, 0.9980, 0.875, 30 | 0.7606, 0.9998, 0.625, 27 | 0.8018, 0.9992, 0.875, 34 |
| any-5/alarm | 0.9630, 0.9491, 0.800, 28 | 0.9213, 0.9963, 0.900, 36 | 0.8640, 0.9983, 1.000, 46 |
| any-6/alarm | 0.9536, 0.9874, 0.667, 48 | 0.9970, 0.9625, 0.556, 47 | 0.9428, 0.9482, 0.889, 56 |
| any-7/alarm | 0.8959, 0.8623, 0.267, 46 | 0.0013, 0.0016, 0.000, 38 | 0.5342, 0.6045, 0.067, 39 |
| any-8/alarm | 0.2138, 0.5492, 0.000, 30 | 0.5104, 0.7329, 0.125, 31 | 0.6681, 0.9959, 0.375, 32 |
| any-9/alarm | 0.1883, 0.9942, 0.000, 38 | 0.8656, 0.9689, 0.700, 32 | 0.4373, 0.8084, 0.000, 35 |
| any-10/alarm | 0.1087, 0.3820, 0.000, 47 | 0.5149, 0.8605, 0.333, 43 | 0.7379, 0.9899, 0.444, 43 |
| any-11/alarm | 0.9824, 0.9711, 0.600, 45 | 0.6570, 0.7555, 0.167, 33 | 0.6698, 0.6927, 0.167, 32 |
| any-12/alarm | 0.9963, 1.0000, 1.000, 20 | 0.9312, 0.9992, 0.875, 52 | 0.1943, 0.2188, 0.000, 39 |
| mean of `any` | 0.691, 0.853, 0.416 | 0.659, 0.768, 0.478 | 0.602, 0.735, 0.429 |
| mean of all | 0.706, 0.837, 0.411 | 0.699, 0.825, 0.450 | 0.668, 0.789, 0.401 |
| goals missed, of 20 | 18 | 18 | 19 |

| a04f4196 | draw 14 | draw 15 | draw 16 |
|---|---|---|---|
| marrowind-r8/alarm | 0.9960, 1.0000, 1.000, 267 | 0.9928, 1.0000, 1.000, 278 | 0.9967, 1.0000, 0.975, 338 |
| marrowind-r2/alarm | 0.9430, 1.0000, 0.975, 261 | 0.9664, 0.9999, 1.000, 268 | 0.9512, 1.0000, 0.950, 331 |
| marrowind-r1/alarm | 0.2497, 0.9709, 0.050, 219 | 0.2355, 0.9973, 0.050, 193 | 0.2145, 0.9862, 0.025, 219 |
| marrowind-r8/unit-alarm | 0.9829, 1.0000, 1.000, 273 | 0.9736, 1.0000, 1.000, 277 | 0.9913, 1.0000, 0.975, 325 |
| works-1-r8/alarm | 0.9371, 0.9000, 0.675, 261 | 0.9663, 0.9999, 0.800, 265 | 0.9772, 0.9989, 0.925, 305 |
| works-2-r8/alarm | 0.9622, 0.9912, 0.825, 267 | 0.9889, 0.9999, 0.950, 247 | 0.9489, 0.9568, 0.700, 325 |
| works-1-r2/alarm | 0.8129, 0.9995, 0.850, 227 | 0.7967, 0.9880, 0.625, 230 | 0.7829, 0.9641, 0.725, 285 |
| works-2-r2/alarm | 0.7676, 0.9861, 0.650, 221 | 0.8167, 0.9981, 0.650, 234 | 0.8075, 0.9861, 0.675, 291 |
| hall-1/alarm | 0.9736, 1.0000, 1.000, 38 | 0.9744, 1.0000, 1.000, 36 | 0.9938, 1.0000, 1.000, 44 |
| rack-1/alarm | 0.9998, 1.0000, 1.000, 43 | 0.9998, 1.0000, 1.000, 41 | 0.9999, 1.0000, 1.000, 54 |
| yard-1/alarm | 0.9999, 1.0000, 1.000, 44 | 0.9999, 1.0000, 1.000, 53 | 0.9999, 1.0000, 1.000, 64 |
| skid-1/alarm | 0.9603, 0.9949, 0.733, 40 | 0.9947, 1.0000, 0.967, 44 | 0.9796, 0.9963, 0.733, 53 |
| marrowind-r8/crash-in-alarm | 0.9532, 0.9548, 0.825, 272 | 0.9583, 0.9613, 0.825, 280 | 0.9601, 0.9556, 0.800, 343 |
| marrowind-r2/crash-in-alarm | 0.8732, 0.9498, 0.825, 276 | 0.8944, 0.9494, 0.800, 264 | 0.8745, 0.9500, 0.800, 323 |
| marrowind-r8/herd | 0.7358, 0.9167, 0.775, 227 | 0.7314, 0.9385, 0.825, 231 | 0.7417, 0.9401, 0.800, 285 |
| marrowind-r8/interference | 0.9912, 0.9999, 1.000, 200 | 0.9833, 0.9821, 0.850, 214 | 0.9894, 0.9952, 0.950, 267 |
| works-1-r8/lost-gateway | 0.8611, 0.8293, 0.350, 277 | 0.9141, 0.9566, 0.550, 265 | 0.9354, 0.9548, 0.575, 319 |
| works-1-r8/overload | 0.8836, 0.9849, 0.725, 248 | 0.8290, 0.9994, 0.700, 269 | 0.9022, 0.9997, 0.925, 303 |
| hall-1/overload | 0.4081, 0.9940, 0.375, 57 | 0.3999, 1.0000, 0.375, 57 | 0.4714, 0.9946, 0.375, 68 |
| any-1/alarm | 0.9352, 1.0000, 1.000, 50 | 0.9874, 1.0000, 1.000, 53 | 0.9615, 0.9999, 1.000, 57 |
| any-2/alarm | 0.5115, 0.8478, 0.111, 57 | 0.9169, 0.9934, 0.778, 61 | 0.5109, 0.9045, 0.333, 77 |
| any-3/alarm | 0.9986, 1.0000, 1.000, 42 | 0.4430, 0.7179, 0.000, 40 | 0.5245, 0.8232, 0.000, 49 |
| any-4/alarm | 0.9079, 0.9999, 1.000, 44 | 0.9214, 0.9999, 1.000, 41 | 0.8700, 0.9999, 1.000, 52 |
| any-5/alarm | 0.9672, 0.9901, 0.900, 54 | 0.9409, 0.9985, 0.900, 51 | 0.9643, 1.0000, 1.000, 55 |
| any-6/alarm | 0.9821, 0.9988, 1.000, 50 | 0.9985, 0.9963, 0.889, 53 | 0.9744, 1.0000, 1.000, 71 |
| any-7/alarm | 0.9996, 1.0000, 0.967, 45 | 0.3252, 0.5756, 0.000, 51 | 0.9933, 0.9984, 0.867, 51 |
| any-8/alarm | 0.6737, 1.0000, 1.000, 41 | 0.4953, 0.9895, 0.125, 50 | 0.7429, 1.0000, 0.750, 51 |
| any-9/alarm | 0.8910, 0.9999, 1.000, 47 | 0.9573, 0.9998, 1.000, 52 | 0.6789, 0.9629, 0.200, 65 |
| any-10/alarm | 0.8557, 0.9965, 0.889, 59 | 0.7079, 0.9115, 0.556, 60 | 0.9557, 1.0000, 1.000, 67 |
| any-11/alarm | 0.9999, 0.9999, 1.000, 48 | 0.9837, 0.9943, 0.900, 47 | 0.9910, 0.9992, 0.933, 53 |
| any-12/alarm | 0.9972, 1.0000, 1.000, 40 | 0.9973, 1.0000, 1.000, 41 | 0.4738, 0.9926, 0.625, 54 |
| mean of `any` | 0.893, 0.986, 0.906 | 0.806, 0.931, 0.679 | 0.803, 0.973, 0.726 |
| mean of all | 0.871, 0.978, 0.823 | 0.842, 0.966, 0.746 | 0.844, 0.979, 0.762 |
| goals missed, of 20 | 16 | 17 | 15 |

**Not measured.** 67f29138, by which a reading's retry asks its bound again, came after these runs. The first version, e4936cc, was not run on these draws.
