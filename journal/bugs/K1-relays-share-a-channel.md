# Busy relays that share a channel collapse together (open)

**Since** this was written, that mesh [has been deleted](../deleting-the-old-mesh.md). The planned one still loses share in the same test.

Found by the herding figure. A model that traced it saw the collapses where two busy relays listen on one channel, which each picks before there is any traffic.

**Tried,** by a model: a relay that takes over 25 frames a second from light leaves moves, if a neighbour as near to a gateway and with a lower address shares its channel. It takes one that no such neighbour uses, once in 20 s at most.

| `make_plant.py herd --period-ms=1000`, `alarm`, seeds 1 to 12 | mean share | under 0.99 | worst |
|---|---|---|---|
| as it is | 0.960 | 7 | 0.80 |
| with the move | 0.952 | 6 | 0.66 |

It was undone. Why it failed was not traced: the relays may not know each other, or their children may miss the news of a move.

## A regression, now fixed

**It became much worse than in f5a17a5.** A model found that while measuring [forwarding by bounds](forwards-without-a-fitting-bound.md). The cause is the beacons that [K12a's fix](K12a-held-frames.md) sends to a sender whose idea of the clock lags by 2 to 12 ms.

| the same plant and alarm, seeds 1 to 12 | mean share | worst |
|---|---|---|
| f5a17a5 | 0.91 | 0.65 |
| 2101d58, which has those beacons | 0.62 | 0.28 |
| db64f98, which also forwards by bounds | 0.56 | 0.24 |
| that, with no such beacons | 0.88 | 0.48 |
| with none for frames going up, at a device whose table of neighbours is full | 0.85 | 0.16 |
| with none at a device whose path is crowded (six seeds) | 0.55 | 0.20 |
| with eight, and then one in 2 s or in 8 s, at each node (six seeds) | 0.51, 0.66 | 0.15, 0.42 |

**Wrong guesses.** That a busy relay is away too often, and then that the sensors' own beacons fill the air. The corrections are about 5 beacons a second from all relays together, beside 100 that the sensors send anyway.

**Cause.** A correction was a whole beacon, so it introduced its sender to every device on that channel. The busiest relays have the most senders to correct, so they kept applying for places in the tables of all 300 sensors.
In the runs that were traced, the relays took about a tenth more frames before the alarm, and the sensors that relay for others a quarter fewer. These variants are on a later commit, with the same beacons on the air in all but the second:

| those who hear a correction; seeds 1 to 12 | mean share |
|---|---|
| all take in all of it | 0.35 |
| there are none for lags under 12 ms | 0.70 |
| those who know its sender take only the time, and the others take it as a neighbour | 0.25 |
| those who know its sender take all of it, and the others nothing | 0.81 |
| those who know its sender take only the time, and the others nothing | 0.79 |
| the fix, which is the last with a shorter frame | 0.95 (worst 0.83) |

Single seeds run from 0.05 to 1, so the gap between the last two rows may be chance. Correcting only where the lag is an eighth of the time left gave 0.49 on eight seeds, against 0.46.

**Fix.** A correction tells only the time, and only to those who know its sender. What a message is charged is as it was, so none can be late.
It keeps a frame of its own, because [acknowledgements can't carry the clock](K12a-held-frames.md).

**Cost.** The alarm of `test_regression.py` had 0.965 to 0.980 on four seeds, with control at 0.096 to 0.107 of the air. Six earlier runs had 0.955 to 0.990, and 0.099 to 0.111.
`marrowind-1000`'s alarm had 0.9986, and the failover `herd` 99.5% on 40 seeds.
`crash-in-alarm` went from 96.6% to 98.2% on 120 seeds. But its seed 2 now has eight flows [late](herd-way-out-unknown.md), so the test's five seeds gave 92.7%, where it asks for 95%.

**Tests.** `Correction.DrawsNoDeviceThatOverhearsItToItsSender` shows the regression. `test_known_issue_busy_relays_collapse*` in `test_herding.py` shows the collapse that is left, and is expected to fail.
