# When a gateway is trusted with a cell

Two faults had one cause: a gateway was given work again with no proof that its trouble was over. All figures are simulated.

## A deaf gateway was planned for

[A failed antenna](bugs/failed-antenna-keeps-its-valves.md) cost slow valves a promised command 6 to 8 s later, on 8 seeds of 30. Seed 3, in seconds from the fault:

| | |
|---|---|
| 1.4 | The gateway reports its first lost link |
| 1.9, 2.7, 4.5 | Three patches move its valves, which are marked and return |
| 6.6 | A whole plan follows. Only links that were tried count as lost, so it gives the deaf gateway other valves |
| 7.3 | That plan starts. Leases that rest on another gateway's way have up to 2 s left |
| 8.0 | The gateway calls itself deaf, after 5 s of silence, a report through a peer, and 1 s more |

`Deafness` now has two steps. A gateway that has lost a link, and has heard no frame or acknowledgement for a missed heartbeat (1.6 s), offers no way down at all. And a device's report that the link between them is lost counts
after those 1.6 s, so the standby plan starts at 2.9 s. The story then loses no promised command later than 2 s on 120 seeds. The two steps were not measured apart.

**Not built:** a lease for each gateway's way. Every change of plan that moves a valve would then mark it.

## A flapping gateway was trusted every other time

In `tests/cases/flapping-gateway`, one gateway of three is out for 3 s in every 10, 24 times. The old rule made a gateway wait 10 s if its last stay had been shorter. But that wait went on through the next outage, so the cell moved every 20 s.

`FlapDamping` counts a hold from the last *departure*, so nobody has to agree on when the gateway came back. The hold is 2.5 times the longest gap between its recent departures, and at most 15 s, doubled for each departure after the second.

| valves' share, seeds | before | peers record departures | and the gateway records its own dropouts |
|---|---|---|---|
| cable | 0.80, one | 0.999, six | not changed |
| power | 0.999, two | 0.999, two | not changed |
| antenna, 80 dB | 0.51 and 0.80 | 0.52 and 0.52 | 0.96 to 0.98, sixteen |
| noise on all channels, beside it | 0.75 and 0.77 | 0.85 and 0.94 | 0.94 to 0.97, six, with a hold of 1.5 gaps |

A valve's budget bears two outages that take 2 s to find, so the third must never reach it. That is why the last two rows miss 0.99.

| what failed | why |
|---|---|
| Only peers keep the record | A gateway without a cell has no links to lose, so noise went unseen and each hold ran out |
| A dropout is a silence of 7 mean gaps | An idle gateway hears 2.3 beacons a second, so it missed most outages of 3 s: 0.53 to 0.61. It is 5 now |
| A hold of 1.5 gaps | One overlooked outage ended it: 0.72 on two seeds of six |
| Every such silence is a departure | The quiet after a survey counted, and a single blink then cost 15 s. A first departure now needs a lost link |
| A gateway that stops serving has departed | It does that for its devices' good when a controller moves. Held off, it left two gateways with no standby plan |
| Any departure within 2 minutes of the last counts | Three gateways that blinked in turn, each once a minute, were held off, and the next blink found no standby plan: valves fell from 0.993 to 0.983. It is 30 s now, unless the gateway was deaf |
| A planned stop is a departure | One swarm seed lost a gateway that it needed for 15 s |
| The hold applies whatever it costs | A cell with no other way was cut off for 30 s. There is no hold while a device has no place in the plan |
