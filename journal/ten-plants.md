# What stops a complex of ten plants

## The problem
`complex_load --seconds 16 --apply 12` runs 60 gateways, 25,800 flows, five rooms with standbys and a historian, each on a core of its own in virtual time.
At e03fee12 it collapses as the flows are admitted, with no alarm. Every client is sent each gateway's directory, every reading, and 31 copies of every other controller's claims.

## Kept: no hash tables in a change of the lists
A gateway checks and inherits a directory several times at each change, and built hash tables and sets of all names to do so. They are now vectors and bit sets by number.
With `--rooms 1 --standby 0 --historian 0 --seconds 2 --apply 1`, alternately on a busy machine:

| longest wait in that second, ms | before | after |
|---|---|---|
| a gateway | 61, 54, 59 | 22, 24, 30 |
| the client, which decodes 60 directories | 216, 331, 368 | 234, 337, 383 |

The benchmark changed too: it no longer charges a call for time in which another program had the core. Every "before" here is from the older benchmark, so some of each gain may be due to that.

## Built and not merged: offers, differences and subscriptions
- A gateway offers its directory by a digest. A client fetches it from one, and holds the others' messages back until it has it. A change travels as differences.
- Gateways leave out the readings of sensors that a client has never opened.
- Claims that repeat an earlier message are passed on whole by two gateways, and abridged by the rest.

One run of each, with all three changes and the one above together, on a busy machine:

| | e03fee12 | with them |
|---|---|---|
| readings missed from the sixth second on, of 245,000 | 207,000 | 3,200 |
| marks | 17,549 | 5,371 |
| on the wire in the first second, and in a quiet one | 1,140 and 230 MB | 61 and 50 MB |
| directories to one standby | 204 MB | 1.7 MB, of which the change is 0.01 |
| claims to it | 314 MB | 78 MB |
| longest wait as clients start: gateway, client | 32, 466 ms | **620**, 174 ms |
| longest wait at the change: gateway, client | 750, 1,572 ms | 80, 89 ms |

The aims were no mark, no wait over 20 ms and under 1 MB/s for a room. None is met. The gateway's 620 ms is unexplained.
The tests of the wire, gateways and controllers passed. The swarm, the stories and the live tests were not run, which is why it is not merged.

## Left
- Admission still moves 1.1 GB in its first second. Each batch of checkpoints and grants goes to all 60 gateways.
- A standby takes every room's checkpoints: 24 MB and 1.1 s of its processor in that run.
