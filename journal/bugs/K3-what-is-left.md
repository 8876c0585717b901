# What still keeps flows out in the swarm

**Closed.** This was a fault of the mesh that [has been deleted](../deleting-the-old-mesh.md). The rest of this page is from before that.

Found by the swarm, and read by a model. At 13f6a55, 13 of seeds 41 to 700 failed, one in 50. None broke a rule of safety.

| cause | seeds | state |
|---|---|---|
| the checker did not know of a standby's misses | 62, 307, 467, 590, 676 | [checker replaced](swarm-blind-to-standbys-misses.md) |
| the checker asked a baseline to shed | 617 | [checker replaced](swarm-asks-baselines-to-shed.md) |
| a first start without a sync | 473 | [fixed](simulated-first-start-looks-like-lost-disk.md) |
| a 30 ms flow on quiet air | 77 | [fixed](K3-ration-hides-quiet-air.md) |
| shed, or missing, beside heavy flows | 246, 552, 643 | they pass with [the ration](refused-commands-starve-valve.md), which also drew them anew. See also [stale levels](K3-stale-level-keeps-flows-shed.md) |
| a slow flow shed twice; a valve on a worse way | 248, 446 | open |

So about half of the gain is the checkers', and not the product's.

Afterwards, 9 of 1,028 new seeds failed: all among 2,001 to 2,738, and none of 3,001 to 3,291 a few commits later. Each was read from its record, and not traced further.

| the flow that stayed out | seeds |
|---|---|
| missed nothing after a minute or more of corrupted frames. It looks like [the trial of four lulls](K8-slow-return.md) | 2148, 2298, 2684 |
| D = 30 ms, and left on a worse way | 2184, 2600 |
| a fast valve on a long, weak path, whose spare commands were rationed | 2278 |
| moved into a branch that was shedding, with one radio a gateway | 2472 |
| `mta` called it too slow beside heavy flows | 2581 |
| most disks and the controller were lost together, which rightly spends every budget | 2001 |

At 2101d58, 8 of about 470 seeds from 41 on failed. Three of them were traced frame by frame, and the rest read from their records. None of these causes is fixed.

| the flow that stayed out | seeds |
|---|---|
| D = 30 ms, under the backbone. In 419 a fault had moved its node from a gateway to a relay, and it stayed there. In 62 its node had become a relay with appointments, and a quarter of its readings missed. In 509 its readings had become spare, and expired while they waited for an appointment | 62, 419, 509 |
| D of 5 or 10 s in a crowded plant, and no miss for a minute. It had been marked three times before, and a fault then ended a lull of over 30 s, which fits [the trial of four lulls](K8-slow-return.md) | 56, 312 |
| a valve on a poor way, in one case under `mta` in a crowded plant | 72, 302 |
| 64 bytes every 50 ms, shed with one radio a gateway | 443 |

**Forwarding by bounds is not shown to be a cause.** At 44b9634, 6 of 11 crowded seeds failed with that rule and 1 without. On new crowded seeds, 184 to 568, it was 1 of 24 with it and 1 of 25 without, and the same seed. Five of the six were read, and none was kept out by a bound that did not fit.

| seed | the flow that stayed out | state |
|---|---|---|
| 136 | shed for want of an appointment that it alone could earn | [a cause fixed](shed-long-after-an-alarm.md). At ce98cc1 the same flow still stays shed, now on a way of three hops, which was not traced |
| 552, of the new ones | D = 30 ms, behind a relay after its gateway had come back | [a cause fixed](hurried-node-waits-for-a-mute-rival.md) |
| 24 | shed by turns in an overloaded plant with three channels, and out for the last 10 s | open |
| 40 | a valve whose commands need 17% of a radio, and wait 1.5 s for a smaller ration. Runs of them also arrived out of order | open |
| 88 | a rationed valve of priority 3 that missed about 3% | open |
| 56 | D = 60 s and every reading on time, but a bound of 3 s from the cold start took two minutes to fall | open |

At c5c8a41, two more failed, and neither cause is fixed. In 39, one burst of lateness raised a node's level, which then took over 19 s to fall. In 23, a 30 ms flow was marginal on its two hops.

At ce98cc1, seeds 1 to 40 pass, and 2 of the 24 crowded seeds from 56 to 424 fail: 136, and 216 with a 30 ms flow. That shows no gain in the rate.

At 9788d30, 7 of about 510 seeds from 41 on failed, and two were traced. As `not_readmitted`: 213, 216, 547, and 532, where a 60 ms flow keeps missing on its direct link.
As `stuck`: 136, 451 with a flow of q = 0.999 that is refused as `budget_spent`, and 440 with valves that say `other_controller`.

In both, the cause that the controller gives is true, and is not why nothing arrives. A [ration](../admission.md) starves the flow. A model traced them with a build that printed each drop and each payment from a ration.

**Seed 451: fast refused flows starve a slow one of their device.**

- `sensor-7.up-8` sends 5 bytes once a second. It has none of its two misses left after its controller's first death, with no standby, and is then refused. Its readings are spare.
- Two other flows of that device are refused too, and send 50 and 64 bytes every 50 ms. They ask for 10.6% of its time, and the ration of given-up flows is 8%.
- `Ration::admits_given_up` serves whoever comes first. It lacks the rule of the other rations, that a fast flow gets only half of the credit. The periods divide each other, so the slow reading keeps coming just after a fast one has spent it.
- That ration dropped 112 of its readings, and the level one. Three of the last 66 arrived. The fast flows lost 219 and 613 of about 2,700 each to it.

**Seed 440: slow valves starve one whose commands wait.**

- The primary is paused at 79 s, and the standby rightly takes the valves. The report shows only the primary's cause. The standby has `actuator-8.down-8` and `actuator-68.down-118` as `missing`, and sends their commands to a gateway.
- They have priority 3, and so do valves of priority 2 that are not promised. Over a dozen share that gateway's ration of 15% towards `repeater-109`.
- A waiting command may spend 250 ms ahead. A retry, or a command of a flow that has had none through for 200 ms, may spend 500 ms ahead, and those keep the account between the two.
- Once a command waits, each later one of its flow waits behind it. With D = 1 s and a period of 50 or 100 ms, one always does, so the flow never asks with the larger credit again.
- From 110 to 160 s, 994 of the first valve's 1,000 commands waited in vain at the gateway, and 488 of the second's 500. The plant is grossly overloaded, but both carry some commands in all three calm runs.

**Wrong guesses.** That 440 was a fault of the takeover, or of the level, which was 0 for the first valve. That 451 was a wrong charge to the budget.

**Neither is fixed, and no fix was built.** Both are in the mesh, where a change draws every seeded test anew. To try: half the credit for fast flows in `admits_given_up`, and the whole credit for a waiting flow that has had nothing through for 200 ms.

**A lead.** In 446, a restarted gateway held its link to a relay at 1.3 dB, where it had measured 4.5 dB before. Commands then went by another gateway, over a link of 0.3 dB.

**Tests.** `SwarmTrial.test_known_issue*` in `tests/cases/test_known_seeds.py` plays seeds 6657, 6135 and 5990 until one fails, and is expected to fail. It played 532 until [the fix of stale causes](stale-cause-while-a-gateway-flaps.md) drew that one anew, and 547 until [suspects](../blame.md) did. `Ration.KnownIssue*` shows the two ways of starving, with no seed. The other kinds are known only by their seeds, which any change draws anew. `punctual swarm --count 1000` shows about nine.

**At 962da4b,** 11 of seeds 5,001 to 7,000 failed, and none was traced. As `stuck`: 5320 and 6907, both `shed`. As `not_readmitted`: 5130, 5272, 5593, 5990, 6135, 6568, 6657, 6776 and 6904.
