# Restarts that overlap

## The problem

`punctual restart` promises to keep every loop, and [on 0.4.0 it marked all of Marrowind's valves](bugs/restart-costs-loops.md). A valve has D = 60 ms, and two misses close together mark it.

The simulator, in which computing takes no time, shows what the protocol can bear. Marrowind in its alarm, seed 1, each gateway restarted 1.3 s after the last, and the 30 s from the first:

| away for | valves marked | sensors marked | promised share |
|---|---|---|---|
| no restart | 0 | 31 | 0.988 |
| 2 ms | 0 | 34 | 0.987 |
| 30 ms | 0 | 39 | 0.987 |

So nothing was missing from the place, and the whole loss was the processes' own work. The aim became: do all of that while the deputy still serves, and leave under 30 ms.

## The design

| step | who serves | what is done |
|---|---|---|
| 1 | the deputy | The gateway closes its store and forks a deputy, which serves on with its peers' disks. The process writes its whole place, after the fork and before it loads the new program. That costs the deputy nothing |
| 2 | the deputy | The new program loads and opens the store, for as long as that takes, and takes the ports over. The deputy invites its peers and controllers to call again, and they keep the new links unused. The new program dials the air and the other peers, and reads the radios' clock for ten beats |
| 3 | the deputy | It gives a second place, with only what has changed since the fork. The new program learns both, and lists its deliveries |
| 4 | the new program has the radios | It attaches, and the air takes the radios from the deputy in the same step. The deputy passes on what it has heard, and closes its links |
| 5 | the new program | Everyone speaks on the links that are ready. Peers tell each other what has changed since their last status |

- A caller's link beside one that works counts only from its first message, so a peer keeps the deputy's link until step 5.
- Readers are not invited. They dial afterwards, in turn, which spreads their greetings out.
- If the deputy fails to answer for a second, it is stopped as any gateway is. If a link is not there after a second, the restart goes on without it.
- A deputy with fewer than two working peers can store nothing, so [the new program does not wait beside it](bugs/restart-beside-a-silent-peer.md).
- A stop and a start, as by `systemctl restart`, can't overlap. They gain only step 5.

Rejected on paper:

- **A second fork of the deputy, to encode its place.** A fork stalls the loop for 5 to 9 ms on Marrowind, and one is enough.
- **Sending all knowledge in slices.** That is 5 times the plant in each direction, on a loop that is half busy already.
- **Two live links to one gateway,** which would close the last gap. Controllers and peers keep all their state by gateway.

## Figures

The question for a large machine was whether `punctual restart` marks any valve in Marrowind's alarm, and how late the gateways' loops run afterwards. On a quiet machine of 32 cores, `punctual run` played the alarm from 50 s,
and all six gateways were restarted at 72 s. The two builds took turns, three runs each. The later one also has the cheaper reviews and deliveries and the shorter heartbeats that came before it.

| in the 30 s from the restart | 0.4.0 | fd667380 |
|---|---|---|
| valves marked, of 180 | 175, 175, 172 | 0, 0, 0 |
| promised share | 0.828, 0.830, 0.841 | 0.983, 0.997, 0.997 |
| time away, as printed | 58 to 87 ms, which left the links out | 6 to 11 ms |

Hosts were 0.5 to 0.6 ms late at p99 afterwards. That counts devices and gateways together, and is as low for 0.4.0, so it says little of the gateways' loops.
Those were read from the metrics in one more run, at 384777d7, with Marrowind started in parts on a machine whose host took 1.1 of its 32 cores. Each gateway was away for 6 to 8 ms, and no valve was marked.
In the 22 s from the restart, one in 8,000 commands missed, and no second's p99 was above 1.9 ms at any gateway. That includes each new program's first second, but not its deputy's.

The pilot in its alarm, with gateways that run by themselves, was restarted ten times in a run. That was on five cores of a busy machine, with the builds in turn:

| | ddaa6cf0 | fd667380 |
|---|---|---|
| rounds that marked a valve | 6, 5 | 0, 0 |
| commands missed | 35, 53 | 5, 12 |
| valves that failed safe | 0, 2 | 0, 0 |

### What each change gains

The changes were not run one at a time. A trace and a profile of one restart of Marrowind tell what each took out of the time in which nobody serves.
They are from a machine whose host took 3.5 of its 32 cores, and on which the loops were 2 to 7 ms late before any restart.

| change | moved or saved, for each gateway |
|---|---|
| links made ahead | 60 to 75 ms, with the ten beats |
| the place learnt ahead | 65 to 120 ms |
| deliveries listed ahead, and no layout sent to peers if it is unchanged | about 55 ms of the first 110 |
| only changes told to peers | ten copies of the whole plant. Not timed |

The third was a wrong guess put right. The first version had only the others, and its new program still stalled twice for about 30 ms: each peer's layout and readiness made the courier look at every device again, in a slice after every message.
With that version, valves were marked 105 times in one restart on that machine, with a profiler running, and 18 times in the next.

## A power dip and an `apply`, live

One run of Marrowind's alarm at fd667380, on a machine whose host took 0.3 of its 32 cores:

- **An `apply` that added one sensor** marked no valve in 45 s, and no second lost over 1.3% of its readings. The sensor was refused, as its path was too slow. A tester had once seen half a second lost 22 s after such an `apply` on 0.4.0. That did not show, and was not traced.
  Three gateways were 9 to 16 ms late at p99 in the second in which they took the new lists.
- **Half of the devices' processes were killed,** and `run` started them again. Half of the readings came after 7 s, 90% after 16 s and 97% after 23 s. Commands passed again after 19 s, and 2,475 of 2,581 flows were admitted after 40 s.
  The gateways' loops were up to 7.7 ms late at p99 for 3 s, and mostly under 1 ms from then on. So the recovery waits for the mesh and not for the processes. Nothing was changed for it.

## What still grows with the plant

- **The fork** stalls the loop for 5 to 10 ms on that slow machine.
- **Greetings.** Each new link carries all boot counts and serial blocks, and a controller's also the lists and checkpoints. The radios are served between those messages, but commands wait for them.
- **The deputy's last readings** must reach two disks before its links can close. That takes up to 20 ms, in which commands wait at the controller.
- **A handshake** runs on the loop of the end that dials, so it costs a peer or controller a few milliseconds.
- **A stop and a start** still encode and learn the whole place while nobody serves. They were not measured on Marrowind.
