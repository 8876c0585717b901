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
- A stop and a start, as by `systemctl restart`, can't overlap. They gain only step 5.

Rejected on paper:

- **A second fork of the deputy, to encode its place.** A fork stalls the loop for 5 to 9 ms on Marrowind, and one is enough.
- **Sending all knowledge in slices.** That is 5 times the plant in each direction, on a loop that is half busy already.
- **Two live links to one gateway,** which would close the last gap. Controllers and peers keep all their state by gateway.

## The question for a large machine

Does `punctual restart` in Marrowind's alarm mark any valve, and how late do the gateways' loops run in the seconds after it? The plant needs about 15 idle cores.
