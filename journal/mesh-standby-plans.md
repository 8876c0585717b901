# A gateway's death and return

**The problem.** A plan that is made after a death arrives too late. In a quiet `hall` 4, 355 of 435 devices had it after 40 s, since the dead cell can be reached only by contention.

## The design

For each gateway, nodes hold a whole plan without it, for its region and the nearest three other gateways. The survivors name it after 300 ms of silence. On the gateway's return a notice ends it, and each node goes back to its part from before.
A plan that only adds to the neighbours' was not built: it needs less air, but the prototype got 0.92 with it and 0.96 with whole plans.

| choice | without | with |
|---|---|---|
| The first plan waits for the standby plans | `hall` 4: 19 parts a second, beside a running plan | 150 a second, at no cost to flows |
| Large regions' parts have no detours, rescue links or second alternate | 155 bytes | 90. A noisy hall fell from 0.94 to 0.87, so small regions keep them |
| The notice follows the dead cell's own links, upwards too | `marrowind-1000`: 92 of 678 late | 2 late |
| It enters each subtree in three places, and not at every device | `hall` 1: 3,169 tries at contention in half a second | 239 |

The last row's first figure includes a mistake: before the first start no way was in force, so every device counted as an orphan.

**Waiting has a price.** Until 42 s, it ran into the controller's refusal at 45 s. Delivery after the start also took a calm Marrowind with two radios to 0.86 of commands on time, from 0.99. So the wait ends at 35 s, or 9 s on a small plant, and the rest trickles.

## Results

One run each with eight radios, by the simulator's own report. Pairs are share and priority 0. The rest of the mesh improved meanwhile.

| row | before | now | goal |
|---|---|---|---|
| Marrowind, `crash-in-alarm` | 0.80, 0.84 | 0.949, 0.946 | 0.98, 0.97 |
| Marrowind, `herd` | 0.57, 0.86 | 0.721, 0.900 | 0.85, 0.95 |
| `works` 1, `lost-gateway` | 0.73, 0.78 | 0.855, 0.925 | 0.96, 0.95 |

- On Marrowind the switch comes about 1.2 s after the death. Paths are then up to 22 hops, so 0.91 of messages and 0.84 of commands are on time: hardly any of the dead cell's valves.
- **On `works` the standby plan was not complete at the death, and never started.** That row's gain is not from it.
- With two radios, Marrowind's plans are not complete either. A short run that started one with 88% of the devices fell from 0.87 on time to 0.48, which is worse than losing the cell.

| case | seeds at the right value | worst | cause |
|---|---|---|---|
| `two-islands-merge` | 20 of 20 | 1.000 | |
| `root-blinks` | 15 of 20, to three decimals | valves 0.981 | Commands are lost until the switch, since only one gateway has a route |
| `time-source-loop` | 14 of 20 | 0.842 | In one seed, a first plan that lacked most devices, and slow repairs |
| `long-absent-root` | 13 of 20 | 0.992 | Not traced |
| `late-gateway` | 4 of 6 | 0.972 | In one seed, a valve's spent budget and one path that stayed too slow |

**A wrong guess:** that the switch was what cost `root-blinks` its valves (0.72). The controller kept the restarted gateway's old ways for 2.5 s. A gateway now disowns them as it starts.

## When a standby plan does harm

Once [delivery was faster](mesh-plan-delivery.md), more standby plans started, and some runs got worse. So each of 14 sites was run with its standby plan and with the dead cell left dark.
The figures are the share and priority 0 over 25 s of outage in the alarm, one run each. The load is what all the gateways' messages took just before, as a share of the survivors' radios.

| site | radios | load | dark | standby plan | now |
|---|---|---|---|---|---|
| `any` 11 to 18, mean | 2 to 4 | 0.61 to 0.72 with 2 | 0.66, 0.61 | 0.75, 0.85 | starts |
| `any` 2 | 2 | 0.71 | 0.70, 0.59 | 0.71, 0.89 | starts |
| `any` 3 | 2 | 0.74 | 0.66, 0.63 | 0.63, 0.62 | starts |
| `skid` 1 | 2 | 0.63 | 0.60, 0.54 | 0.37, 0.45 | starts, wrongly |
| `any` 5 | 1 | 0.86 | 0.64, 0.70 | 0.37, 0.70 | held: 0.65, 0.70 |
| `any` 4 | 1 | 0.91 | 0.49, 0.63 | 0.28, 0.87 | held: 0.46, 0.60 |
| `any` 7 | 1 | 1.06 | 0.40, 0.56 | 0.18, 0.34 | held: 0.40, 0.56 |

A large region's standby plan is now held for up to a minute while that load is over 0.8. The limit was chosen on these runs. It costs `any` 4 a quarter of its priority 0, and misses `skid` 1, where the air is short and not the radios.

**A wrong guess:** that the plan only allowed for too much. Leaving the dead cell's valves out of it gave `skid` 1 0.71, 0.58, but the three sites with one radio only 0.22 to 0.48. Leaving all its flows out was no better.
The switch itself costs an overloaded plant 10 to 15 s, and flows that it marks find no room to return.

On a large plant the gain is small. `works` 1 has 0.87 on time under its standby plan and 0.815 without, but only 8% of the dead cell's commands arrive: its valves are too many hops from the others for 60 ms.
Marrowind has 0.915, and 0.90 of priority 0. So a death of 30 s in 120 leaves about 0.965 of each, and **no plan can do much better for valves that are so far away.**

In Marrowind's `herd`, the standby plan carries 0.58 on time. Pricing each hop 5 and 16 times as high for hurried readings (`tree.haste_cost`) left the share at 0.53, so the choice of parents is not the limit.
Dropping the thinning of parts changed nothing on four sites of about 770 devices (0.81 against 0.82 in the mean).

## A second way for priority 0

Not built. Where cells overlap, the standby plan carries the valves within a second (`hall` 1: 0.96 to 1), so a second way could gain only that second.
Where they don't, it would be the same long path, and would also need two regions to be planned together.

## A planned stop

At SIGUSR1 a gateway stops saying that it is ready, serves until the standby plan starts, and passes the notice down its own tree. In the story, 144 flows lost nothing on six seeds.
SIGTERM is left as it was, since a restart of 200 ms costs less than two changes of plan, and the unit file tells the two apart.
A model tried it on the live pilot, on a busy machine, with a gateway that was restarted at once. No promise broke, 1 to 2% of messages missed around each stop, and one return marked valves for 2 s.

## Full gateways

These runs are on the small sites of [dead relays](mesh-dead-relays.md), with one radio a gateway. One dies 8 s into the alarm, for 20 s. Each triple is the share, priority 0 and loops held, as the mean of four sites with one run each.

| | |
|---|---|
| The cell stays dark | 0.733, 0.720, 0.29 |
| A whole standby plan, delivered before the first start | 0.753, 0.856, 0.17 |
| One that mends the running plan, likewise | 0.704, 0.782, 0.18 |

A mended plan leaves 40 to 75% of the parts as they are, so it could be sent as differences. But it hangs whole branches on relays that have no room, so neither it nor differences were built.
Even the whole plan gains little share, since the switch costs the surviving cells 20 to 45% of their messages for up to 3 s.

A second way for priority 0 was again not built. On these sites the standby plan carries 87 to 99% of priority 0 from its second second on, wherever the paths are short enough. That bounds the gain.

**Delivery.** Such sites start before their standby plans are delivered, and a full gateway then sent one part in 3 s. At 60 times that pace all were there 20 s later, but calm fell to 0.69 of the share on one site.
The pace is now five times the old one, which cost those sites nothing that one run shows.
Marrowind with two radios then holds 0 to 63% of each plan after a minute, and has 99.8% of its commands on time meanwhile. It marks some 200 slow flows for 10 s, which was not compared with the old pace.

**A half-delivered plan is worse than none.** One that started with 125 of 187 parts gave 0.62, where the dark cell gave 0.71. A stalled standby plan must now gain half of the devices that have no way.

### The return cost more than the death

Marrowind with two radios, whose gateway dies 12 s into the alarm and is back after 20 s. Its standby plan is held. One run each, of 50 scored seconds:

| | share | on time 8 to 13 s after the return |
|---|---|---|
| Before | 0.846 | 0.86 |
| Only the last change below | 0.851 | 0.86 |
| Reports that echo the outage cause no patch, and the gateway learns of the alarm from its peers | 0.878 | 0.96 |
| Also, relays forget their shedding when their parent is back | 0.888 | 0.98 |

The first guess was the shedding, since most marks said `shed`. The cause was a patch: a report that told of noise was never taken for an echo, and a node whose noise has once changed tells it in every report.
So the first relays were moved off the gateway as it returned, and lost their appointments for good. On ten paired runs of the small sites, forgetting gained 0.005, which is within chance.

The first form of the rule took every report of a gateway for an echo, since a gateway has no way up. The story of a valve behind a wall then failed on 18 of 30 seeds, and now on none.

On `any` 4, a returning gateway told of no load before it was ready. That started the standby plan which its load had held back, and the share was 0.12 to 0.35 for the next 10 s. Only a ready gateway's load now counts.
That run was not repeated with the change.

### Two tests, read again

A model that had not changed them read the last changes to `rejoining_test` and `test_all_gateways_restart`. Both are stricter than before.
The first allowed a promised miss up to 12 s after the fault, and now allows none after 2 s, which includes the range that it no longer checks by itself.
The second allowed 15 s on one seed, and now 3 s on each of four. Its gate allows no wrong seed, so it needs no floor.

The same model tried a late gateway's annexing with a second death, a blackout and a power dip, in six runs. No promise broke. With another gateway's death, the share was 0.03 to 0.05 lower than without annexing.

## The notice to go back

A notice's lead grew with the depth of the plan to come. But the notice to leave a standby plan comes down that plan's ways, which on the pilot have up to eight hops in place of four.
With one gateway frozen for 5 s just after another had blinked, 3 of 700 seeds had under 0.99 on time afterwards, against none of 700 at d484781b. In each, some devices heard the notice seconds late. Which change had made that likelier was not found.
The lead now goes by the longer of the two ways, and none of the same 700 seeds is wrong. So few cases are weak evidence of the gain.
