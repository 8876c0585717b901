# The default routers forward to neighbours whose bound does not fit

Open. Found by a model that read the routers against the brief, which says to "forward only via neighbors whose bound meets the remaining deadline".

**Cause.** Each kind of traffic has its own rule for giving up, and none is a bound:

| traffic | goes on if it has |
|---|---|
| readings with an appointment | 0.53 of the parent's mean delay, and 2 ms |
| readings that contend, under `backbone` | half of some neighbour's mean, and 2 ms. A way that fits is preferred |
| readings under `contention` | 0.7 of the quickest mean, and 4 ms |
| commands | 2.8 ms for each hop, and 1.5 ms |

No late message is handed over because of this. The air is spent on messages that have less than their q of arriving.

**Tests.** `SlowRelay.KnownIssueIsGivenAReadingThatItsBoundDoesNotFit` and `SlowRelay.KnownIssueIsGivenACommandThatItsBoundDoesNotFit`, expected to fail.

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

The last two cost little, but a bound that ignores q is a weaker rule.

4. One bound was too loose. Worked out from the mean, a way down's deviation takes long frames for failed tries: 25 ms for one hop of 6 ms. The case `refused-commands-starve-valve` then failed on 13 seeds of 20. With the measured deviation in the offer's free third byte, that hop's bound is 13 ms, and 4 seeds fail.

**Cost** of the fourth row with the measured deviation:

| | before | after |
|---|---|---|
| `marrowind-1000`, 8 radios: share, valves | 0.9967, 0.9999 | 0.9935, 0.9879 |
| the same with 2 radios | 0.9946, 0.9886 | 0.9956, 0.9916 |
| `works`, site 100 | 0.9770, 0.9340 | 0.9023, 0.9047 |
| swarm, failures in seeds 5,001 to 5,080 | 0 | 0 |
| back 5 s after a gateway's death, 30 seeds: `herd`, `crash-in-alarm` | 98.5%, 99.0% | 97.6%, 94.2% |
| `refused-commands-starve-valve`, seeds of 40 with the valve under 0.99 | 0 | 5, the worst at 0.68 |

In the two seeds of that case that were traced, commands are dropped with 11 to 49 ms left, some after few tries or none, and the valve loses its promise.
