# The default routers forwarded to neighbours whose bound did not fit

Found by a model that read the routers against the requirements, which say to "forward only via neighbors whose bound meets the remaining deadline".

**Cause.** Each kind of traffic had its own rule for giving up, and none was a bound:

| traffic | went on if it had |
|---|---|
| readings with an appointment | 0.53 of the parent's mean delay, and 2 ms |
| readings that contend, under `backbone` | half of some neighbour's mean, and 2 ms. A way that fits is preferred |
| readings under `contention` | 0.7 of the quickest mean, and 4 ms |
| commands | 2.8 ms for each hop, and 1.5 ms |

No late message was handed over because of this. Air was spent on messages that had less than their q of arriving.

**Fix.** `Router::fits` holds the neighbour's bound against the time left. The bound is the 0.8 quantile of its delay, for every q: see [the choice](#the-quantile). The default routers choose only among the ways that fit, and no frame takes a message that does not. A command that goes back up from a dead end is exempt, since that neighbour has no bound to tell.

**Tests.** `SlowRelay`, `SlowGateway`, `Upward` and `CommandRelay.DoesNotInsistOnItsOnlySoundWayIfOnlyAWeakOneFits`.

## At each flow's own q

**Tried.** All on `alarm` with 8 radios and one seed.

1. Dropping a contending reading whose chosen way does not fit took `marrowind-1000` from a share of 0.9986 to 0.9925. It left appointments and commands as they were.
2. One check for all, of the neighbour's own gamma bound at the message's q, without the hop to it:

| share, and the valves' | off | readings only | commands only |
|---|---|---|---|
| `marrowind-1000` | 0.9994, 1.0000 | 0.9982, 0.9993 | 0.9945, 0.9982 |
| `works`, site 100 | 0.9877, 0.9773 | 0.9220, 0.9829 | 0.9813, 0.9123 |

**A wrong guess** was that those bounds are too loose, because a neighbour's delay is that of messages with time to wait, and a way down's includes tolls. A log of every hop on `works`, with the rule off, shows otherwise:

| arrived in time, by time left after the hop over the bound | 0.6 to 0.8 | 0.8 to 1 | 1 to 1.2 | 1.2 to 1.5 | 1.5 to 2 |
|---|---|---|---|---|---|
| readings, nearly all of q = 0.95 | 0.74 | 0.87 | 0.94 | 0.97 | 0.99 |
| commands, q = 0.99, deviation worked out from the mean | 0.78 | 0.90 | 0.95 | 0.98 | 0.99 |
| commands, deviation as measured (40 s of the alarm, with the rule on for readings) | 0.69 | 0.82 | 0.90 | 0.96 | 0.98 |

The readings' bound is about right, and the commands' is too hopeful. The cost is the rule's own: 3% of the relayed readings and 6% of the relayed commands fall under the bound at some hop, and most of those arrive. A flow may lose only 1 - q.

3. The whole rule: for every message in a frame, and for a command's only way. Then other ways to it, on the first 40 s of that `works` alarm. Each is one seed, and two draws without the rule differed by 0.01 in the share and 0.04 in the valves'.

| | share | valves |
|---|---|---|
| no rule | 0.975 | 0.924 |
| the rule | 0.895 | 0.887 |
| a reading that only another neighbour fits stays at a departure | 0.912 | 0.865 |
| and it leaves its appointment by the bound at its q, not at 0.88 | 0.921 | 0.890 |
| and a command takes its node's appointments 14 ms before its bound runs out (given up) | 0.919 | 0.815 |
| the third row, with the bound at 0.8 whatever the q | 0.965 | 0.935 |
| the second row, with the median for a bound | 0.974 | 0.935 |

The last two cost little, though a bound that ignores q is a weaker rule.

4. One bound was too loose. Worked out from the mean, a way down's deviation takes long frames for failed tries: 25 ms for one hop of 6 ms. The case `refused-commands-starve-valve` then failed on 13 seeds of 20. With the measured deviation in the offer's free third byte, that hop's bound is 13 ms, and 4 seeds fail.

The cost of the fourth row with the measured deviation (d3626b3), which was given up:

| | before | after |
|---|---|---|
| `marrowind-1000`, 8 radios: share, valves | 0.9967, 0.9999 | 0.9935, 0.9879 |
| the same with 2 radios | 0.9946, 0.9886 | 0.9956, 0.9916 |
| `works`, site 100 | 0.9770, 0.9340 | 0.9023, 0.9047 |
| swarm, failures in seeds 5,001 to 5,080 | 0 | 0 |
| back 5 s after a gateway's death, 30 seeds: `herd`, `crash-in-alarm` | 98.5%, 99.0% | 97.6%, 94.2% |
| `refused-commands-starve-valve`, seeds of 40 with the valve under 0.99 | 0 | 5, the worst at 0.68 |

In the two seeds of that case that were traced, commands are dropped with 11 to 49 ms left, some after few tries or none, and the valve loses its promise.

## The quantile

A flow's q is a promise about all its messages. A bound at q asks as much of each one that is already behind, and turns a likely arrival into a sure miss. The requirements name no quantile. So two fixed ones were tried, with readings leaving their appointments at 0.88 as before.

| | no rule | 0.8 | 0.9 | q |
|---|---|---|---|---|
| `refused-commands-starve-valve`, seeds under 0.99 | 2 of 160 | 1 of 60 | 3 of 160 | 4 of 40 |
| back 5 s after a gateway's death, `crash-in-alarm`, 60 or 90 seeds | 97.7% | 98.4% | 97.1% | 97.1% |
| the same in `herd`, 100 or 140 seeds | 97.2% | 96.9% | 96.0% | |
| share in 40 s of the `works` alarm, each one draw | 0.975 | 0.973, 0.946 | 0.955, 0.953 | |
| share in the alarm of `test_regression.py`, one seed each | 0.975 to 0.994 (five) | 0.955 to 0.990 (six) | 0.907, 0.976 | |

The columns were measured as the three repairs below were made, so not all have them. A failover's failures come in clumps, and two sets of seeds without the rule gave 99.0% and 97.1%: only large differences mean anything. 0.9 looked worse in the last three rows, and cost 0.032 on the whole `works` alarm. 0.8 was kept.

## What the rule broke, and the repairs

All three were found by the model that made the fix, on lines of one to six devices with tight deadlines. The swarm had shown none.

1. **A bound that was too loose.** A relay tells a delay that includes the waits for appointments, 16 ms at each relay that has one. In quiet air a hurried reading contends instead. Six hops out with D = 70 ms, the mean share over 40 seeds fell from 0.994 to 0.917, and five hops out with 40 ms from 0.918 to 0.860. With a second bound for contending, at quiet neighbours only, they are 0.983 and 0.935. It is tied to the told mean, or a quiet relay before a jam would seem quick. Test: `Upward.AQuietRelaysBoundLeavesOutTheWaitsForAppointmentsAndNothingElse`. At busier neighbours it still [locked flows out](bound-drops-slow-sensor.md).
2. **A gateway's bound locked itself in.** After 10 s of 200 ms syncs, a lone sensor with D = 30 ms delivered nothing more (at 0.9): only readings measure the disks, and the bound kept them away. The gateway now forgets after 5 s without one, and the share is 1.000 again. Tests: the end of `SlowGateway`, and `Replication.TheFirstReadingAfterALullIsNotMeasuredWithAStallBeforeIt`.
3. **So did a way down's.** After 23 s of 50% loss, a valve six hops out with D = 60 ms had 0.01, 0.24 and 0.64 on time in the next minute, on three seeds of eight (at 0.9). Offers are up to a minute apart, and idle links' estimates stand still. An offer's measured delay now counts in full for 5 s, and then for no more than its hops usually take: the worst of 12 seeds has 0.93. So on a settled plant most commands are judged by hops, and a way that is steadily slow is believed only just after its offers. Bounds in the acknowledgements of commands would be better, and were not tried. Test: `CommandRelay.AnOfferThatIsTooSlowKeepsCommandsAwayOnlyUntilItLapses`.

## Cost

| `alarm`, one seed: share, valves, loops held | before | after |
|---|---|---|
| `marrowind-1000`, 8 radios | 0.9967, 0.9999, 16 | 0.9984, 1.0000, 16 |
| the same with 2 radios | 0.9946, 0.9886, 14 | 0.9950, 0.9920, 13 |
| `works`, site 100 | 0.9770, 0.9340, 23 | 0.9691, 0.8697, 20 |

The [herding plant](K1-relays-share-a-channel.md), which collapses on most seeds either way, went from 0.62 to 0.56 on twelve. On `works` the valves' share ran from 0.87 to 0.97 among the variants, in no order of their quantile, so one seed does not say what they lose.
