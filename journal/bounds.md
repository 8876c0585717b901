# Moments, exponential bounds or on-time curves

The router has since moved to [measured distributions](setbacks.md).

A bound on a path's delay is used for the router's verdict on a flow, for how long a message may be held or tried, and
for the bound that the controller states. A node advertises only its path's mean, and the variance is derived by taking
each hop as a geometric number of tries. The rivals and `tools/compare_bounds.py` are in commit 533ceb3.

## Cover and tightness

All are held against the same runs of 4cfcbb3: 120 s, seed 1, on a generated plant of two gateways. Commands are from
the standard alarm. Readings are from half that alarm with holding off, which already sheds some flows, and the models
get 5 ms for the wire. Each flow is judged on the second half of its messages, and left out if over 1 - q of those miss.
A cell has the share of messages covered, the share of flows covered to q, and the median ratio to the measured quantile.

| bound | commands (59 flows, q = 0.99) | unheld readings (509 flows, q = 0.95 or 0.9) |
|---|---|---|
| Chebyshev | 1.000, 100%, 2.47 | 0.886, 59%, 1.15 |
| Chernoff, for geometric hops | 0.998, 93%, 1.55 | 0.844, 50%, 1.07 |
| gamma quantile (kept for verdicts) | 0.994, 81%, 1.21 | 0.759, 14%, 0.79 |
| exact on-time curve of geometric hops | 0.989, 68%, 1.11 | 0.736, 13%, 0.78 |
| the fitted formula of `holding.cpp` (kept for holding) | 0.998, 98%, 1.71 | 0.974, 88%, 1.31 |
| the flow's own measured quantile (kept for stating) | 0.996, 92%, 1.23 | 0.979, 96%, 1.25 |

The curve is worked out from the advertised mean. One that is measured and advertised hop by hop was not built; the last
row shows what measuring can give. Its figure for commands uses true delays, which a controller does not have.

For commands the gamma quantile is nearly the exact curve, at half Chebyshev's width. For readings under load every
model is too low, Chebyshev's too, so the moments are at fault and not the inequality: they leave out queues and the
rests after failed tries. The verdict on a reading's path is therefore lenient, and the controller's count of real
misses is what keeps the promise.

## Holding and giving up

Promised share at the peak of capacity on two such plants, as the mean and range of seeds 1 to 3, from adec2bf.

| the time that a held message keeps | 240 sensors burst | other plant, 200 burst |
|---|---|---|
| fitted formula (kept) | 0.935 (0.934-0.938) | 0.925 (0.899-0.942) |
| Chebyshev at 0.99 | 0.822 (0.804-0.851) | 0.816 (0.791-0.853) |
| Chernoff at 0.99 | 0.945 (0.937-0.958) | 0.904 (0.887-0.934) |
| gamma at 0.99 | 0.920 (0.880-0.959) | 0.893 (0.870-0.905) |
| fitted, and giving up below the gamma median | 0.949 (0.901-0.981) | 0.932 (0.882-0.973) |

Chebyshev's width leaves too little slack to fill frames, and costs 0.11. The other differences are within the spread of
the seeds, so nothing was changed.

## What the controller states

Marrowind's `alarm`, 25 s, seed 1, before and after the changes of 0303ea9. The mesh also changed between the two runs.

| | before | after |
|---|---|---|
| valves: ratio to the measured quantile | 2.28 | 1.33 |
| valves: messages covered, flows covered | 0.998, 96% | 0.992, 81% |
| sensors: Chebyshev's ratio | 0.36 | 1.68 |

- A receipt's age is rounded by up to 8 ms a hop, so the most that a command can have taken was nearly always D. A
  valve's bound is now 1.1 times the router's forecast, kept between what its receipts show as the least and the most.
  It is tighter, and covers fewer valves. A valve that reported the time left on each command would do better on both
  counts, for a byte in each receipt; that was not built.
- Chebyshev's bound for a sensor came from the router's moments, which leave out holding. It now comes from the same
  measured delays as the stated bound, whose ratio is 1.12.

## A bound that keeps its own score

A quantile of the past covered 94 to 96% of flows in an alarm, since delays jump when it begins and a slow flow has few
samples. Each design was replayed on the true delays of Marrowind's `alarm`, and of `alarm` and `quiet` on two generated
sites. A cell has the flows that were held, had q on time and were not covered, and the median ratio.

| design | Marrowind | other `alarm` | other `quiet` |
|---|---|---|---|
| 6% above the quantile | 77, 1.15 | 71, 1.15 | 17, 1.18 |
| 15% above | 21, 1.25 | 18, 1.24 | 3, 1.28 |
| 20% above | 11, 1.30 | 9, 1.29 | 1, 1.34 |
| 10% above, and widened while it has been exceeded too often | 1, 1.24 | 3, 1.23 | 1, 1.25 |

The last is kept, at 8%. It can't cover a flow that misses more than 1 - q outright, as most that are marked or shed do.

A valve's bound now comes from its receipts in the same way, and no longer from the forecast. Allowing the mean rounding
of 4 ms a hop left 13 held valves uncovered in one alarm, and 6 ms left 1 in another. The price is a ratio of about 1.45
for valves, and over 2 for those a hop or two from a gateway.

## Forecasts that were too gloomy

The swarm had flows refused on one perfect hop, with every reading in 9 ms of 30. The forecast took any time over 2.8 ms a hop for failed
tries, so long frames gave it a long tail. Seconds for which flows were out as `path_too_slow`, and promised misses, in the last 40 s of 260
small swarm plants (other work moved the base between the two groups):

| design | seconds out | misses |
|---|---|---|
| as it was, two lucks | 3,960 and 3,748 | 444 and 346 |
| the first hop's own try time, and the flow's own frame beyond it (kept) | 2,924 | 394 |
| old failures fade from the forecast alone | 3,899 | 392 |
| | | |
| no allowance | 2,337 | 310 |
| a forecast may be 1.2, 1.4 or 1.8 times the time | 1,597, 1,110, 469 | 317, 347, 377 |

The way down already had 1.3, and the way up now has it too. That changed nothing on overloaded sites.

Seed 1095 had a 30 ms flow on three hops for good, beside a way of two. A fault had spoilt the short way's estimate, nothing tried it again, and
the long way was cheaper in air. Forgiving idle links and sending hurried readings the quickest way each cut the misses by a third, in one run of 195 plants.
Each cost overloaded sites about 0.006, which is within the noise, so both act only while air is plentiful.
