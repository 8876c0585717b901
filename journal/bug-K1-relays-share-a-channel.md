# Busy relays that share a channel collapse together (open)

Found by the herding figure. A model that traced it saw the collapses where two busy relays listen on one channel, which each picks before there is any traffic.

**Tried,** by a model: a relay that takes over 25 frames a second from light leaves moves, if a neighbour as near to a gateway and with a lower address shares its channel. It takes one that no such neighbour uses, once in 20 s at most.

| `make_plant.py herd --period-ms=1000`, `alarm`, seeds 1 to 12 | mean share | under 0.99 | worst |
|---|---|---|---|
| as it is | 0.960 | 7 | 0.80 |
| with the move | 0.952 | 6 | 0.66 |

It was undone. Why it failed was not traced: the relays may not know each other, or their children may miss the news of a move.

**Test.** `test_herding.py`, expected to fail.
