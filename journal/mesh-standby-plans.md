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
