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
