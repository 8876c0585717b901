# Slow flows lose their messages on a quiet chain

Found by the tester of the record, a model. With eight hops, D = 60 ms and one message a minute, a third of them were dropped as late, where f5a17a5 lost 1%. There was no fault.
It was a regression with two causes.

**Doubt of clocks.** Since [K12a](K12a-held-frames.md), a hop ages a message by what its sender's idea of the receiver's clock lags by. A lag under 12 ms was corrected only after a hurried message had paid it,
so each message of a slow flow paid at every hop. The charge is as it was, and a held frame still gains nothing. The lag is now kept small beforehand:

- Upwards, the proofs of a slow sensor with a short deadline have a life, and bring a beacon at a lag of 2 ms as its readings do. The field was already on the air, and a relay of an earlier release passes it on.
- Downwards there is no frame between commands. A node within a hop's cost of a valve's best way sends a beacon to those before it every 12 s at 40 ppm, unless their commands are frequent.

**Listening out.** With that fixed, and even with perfect clocks, the median was 35 ms against 26. The guess was K12a's rounding, but a trace showed lags of 0.1 ms, and two or three lost tries a message.
Since [the fixes to the ways out](herd-way-out-unknown.md), a node with few neighbours and a dear way out listened out for ever, unknown to its senders. On a chain that is every node.
It now does so for 2 minutes, and then for 3 s a minute.

| share on time of commands, and of readings; 12 seeds | f5a17a5 | before | close clocks | and less listening out |
|---|---|---|---|---|
| chain of 8, every 20 s, D = 60 ms | 0.99, 1.00 | 0.83, 0.87 | 0.90, 0.95 | 0.99, 0.99 |
| the same, every 60 s | 0.99, 1.00 | 0.77, 0.56 | 0.89, 0.96 | 0.99, 1.00 |
| chain of 3, every 60 s, D = 30 ms | 0.98, 1.00 | 0.86, 0.81 | 0.90, 0.96 | 0.96, 0.99 |
| chain of 8, 5 s, D = 100 ms, 1,000 ppm | 0.98, 0.99 | 0.46, 0.72 | 0.98, 0.98 | 0.98, 0.98 |
| chain of 6, 3 s, D = 60 ms, 1,000 ppm | 0.97, 0.98 | 0.32, 0.36 | 0.91, 0.91 | 0.94, 0.95 |
| field of 9 by 5, 30 s, D = 60 ms | 0.99, 1.00 | 0.99, 1.00 | 0.99, 1.00 | 0.99, 1.00 |
| field of 7 by 5, 5 s, D = 60 ms, 1,000 ppm | 0.97, 0.97 | 0.77, 0.88 | 0.90, 0.92 | 0.91, 0.92 |

The tester's live chain went from 23 of 58 messages to 57.

**Not taken.**

- Learning a neighbour's rate from two hellos. A first hello that was held up would make the rate too high, and later frames would gain by it.
- Beacons from nodes within three hops' cost of the best way. The last row's commands rose to 0.97, but control's share of the air in `test_regression.py` rose from 0.107 to 0.113.
- A life in the proofs of fast sensors too. The herd of 300 sensors at 1 Hz, which [suffers from these beacons](K1-relays-share-a-channel.md), had 0.26 against 0.41. That is within chance, but their readings already show the lag.

**Cost.** Control's share of the air in `test_regression.py` has probably risen by about 0.002, and its limit is 0.11. Two comparisons of 12 seeds gave 0.107 against 0.108, and 0.109 against 0.105, the second with another change to the mesh in between. With `herd`'s death at 290 s, 3.0% of flows are not back in 5 s, against 2.3% with listening out unlimited. Each is of 60 deaths, and good to about a point.

**Left.** A way that is seldom used is still not kept close, which is the guess for the last row. For its first 2 minutes, a chain still listens out.
It can be far worse than that row. From corner to corner of the stories' grid of 7 by 5, which is ten hops, a model measured 0.41 to 0.52 on three seeds at 1,000 ppm, and 0.98 to 1 at 40 ppm.
On that grid, chains of 6 and 8 with D = 60 ms had 0.976 or more at 1,000 ppm, after their first 3 minutes.

**Tests.** `SlowFlow.*` get 0.90 or more on each of 48 seeds, and at most 0.77 without the fix. Also `ClockCorrections.OnlyAHeartbeat*` and `WaysOut.ANodeThatNobodyCalls*`.
`SlowFlowsAndPoorClocks.test_known_issue*` in `tests/cases/test_known_seeds.py` plays the ten hops, and is expected to fail.
