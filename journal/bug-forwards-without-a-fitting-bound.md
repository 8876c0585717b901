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

So most of the messages that those bounds refuse would have arrived. The likely reasons: a neighbour's advertised delay is mostly that of messages with time to wait, and the mean of a way down includes tolls.
