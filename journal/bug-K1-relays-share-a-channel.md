# Busy relays that share a channel collapse together (open)

Found by the herding figure. A model that traced it saw the collapses where two busy relays listen on one channel, which each picks before there is any traffic.

**Tried,** by a model: a relay that takes over 25 frames a second from light leaves moves, if a neighbour as near to a gateway and with a lower address shares its channel. It takes one that no such neighbour uses, once in 20 s at most.

| `make_plant.py herd --period-ms=1000`, `alarm`, seeds 1 to 12 | mean share | under 0.99 | worst |
|---|---|---|---|
| as it is | 0.960 | 7 | 0.80 |
| with the move | 0.952 | 6 | 0.66 |

It was undone. Why it failed was not traced: the relays may not know each other, or their children may miss the news of a move.

**It is much worse than in f5a17a5.** A model found that while measuring [forwarding by bounds](bug-forwards-without-a-fitting-bound.md). The cause is the beacons that [K12a's fix](bug-K12a-held-frames.md) sends to a sender whose idea of the clock lags by 2 to 12 ms.

| the same plant and alarm, seeds 1 to 12 | mean share | worst |
|---|---|---|
| f5a17a5 | 0.91 | 0.65 |
| 2101d58, which has those beacons | 0.62 | 0.28 |
| db64f98, which also forwards by bounds | 0.56 | 0.24 |
| that, with no such beacons | 0.88 | 0.48 |
| with none for frames going up, at a device whose table of neighbours is full | 0.85 | 0.16 |
| with none at a device whose path is crowded (six seeds) | 0.55 | 0.20 |
| with eight, and then one in 2 s or in 8 s, at each node (six seeds) | 0.51, 0.66 | 0.15, 0.42 |

The first guess was that a busy relay is away too often, but a cap for each node helps little. Most of the 300 sensors go through another sensor, so it may be those sensors' beacons. That was not traced.

The fifth row is not in the product, for want of time to judge it. It left `marrowind-1000` at 0.9975, and the failovers at 98.7% (`herd`) and 96.5% (`crash-in-alarm`). But the alarm of `test_regression.py` had 0.92 to 0.98 on four seeds, where that test asks for 0.93.

**Test.** `test_herding.py`, expected to fail.
