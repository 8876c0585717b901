# Retries, rescues and warnings on the planned mesh

**The problem.** At 2a7c07f, 11 of the 166 stories and failover tests failed on the planned mesh, and 31 stories failed on at least one of eight other seeds. A loaded chain of paired relays had 0.45 to 0.79 of its readings on time after one relay's death.
Traces of every try showed one theme. A plan gave each link what its load needed and left the rest of the cycle unused, so a retry cost 33 ms even on an empty band.

Figures are single runs unless a count is given. Other parts of the mesh changed between rows, so compare only within one. "A third of `works`" is the 861 devices of layout 1 that are nearest to two of its gateways.

## Windows for retries

A window reserves nothing, so a small region can afford six on every link to a parent. Bounds, shedding and the planned time to a gateway then count on them.

| option | result |
|---|---|
| six windows, used as before | with half of a relay's acknowledgements lost, 1 seed of 8 failed, for 3 |
| any backlog may take windows, everywhere | shares rose by 0.014 on twelve small sites, but priority 0 in `hall`'s overload fell from 0.92 to 0.79 |
| the same, only on links with four windows or more (kept) | larger regions keep their stricter rules |
| five more windows at each relay of `works`, with a tenth of all frames lost | 0.34, for 0.40 without |
| six on every link of a third of `works`, with that loss; with Wi-Fi | 0.49 for 0.54; 0.67 for 0.77 |
| a leaf with D = 9 ms: four appointments; the same with windows between | 0.46 on time; 0.81 |
| that leaf with windows alone, and a clock that is asked for six times as often (kept) | its story passes on 24 seeds of 24 |

**What the windows cost.** Each cuts off a frame on its owner's home channel. One relay took 17 tries to reach by contention, so a dead gateway's cell heard of its standby plan up to 4 s late. Nodes at the cell's edge now also announce the notice on every channel.

## Warnings

The controller counts on a bad hop warning within 0.9 s of a loss. It took up to 1.7 s. The test's odds were those of contention, where a healthy hop fails 60% of its tries, and each probe waited for the best window.
With odds for 40% against 75%, and probes in the next window, no flow was marked late in 320 futures. Before, 17 of 160 were. The two changes were not measured apart.

One heartbeat that is damaged and acknowledged ends a lease, so 2% of damage left a 4 s sensor promised for 94% of its readings. A quiet receiver now asks for repeats after a single damaged frame, and not after two in 64. That gives 97%: the first one still costs a mark.

Forgetting a warning at a change of plan let a flow return between two equally bad gateways. The warning now stands until a few probes succeed.

## Flows that return after a gateway's death

On the pilot, slow flows were on time and still held out, since a bound at q = 0.95 over five to seven hops came to about 135 ms where readings took 25 to 50.

| step | `crash-in-alarm`: back in 5 s, five seeds |
|---|---|
| at first | 84% |
| a new way forgets the samples of the outage | 87% before, 90% after |
| after changes to the tree that put the whole cell on one trunk | 77% |
| announced notices, no samples in a new way's first second, and a flow's clean record outlasts the change of path | 98% |

The last three were made together. The record is of the old path, so this is a judgement: such a flow is held out if its bound fails at 0.75, and otherwise its own messages decide. `herd` ended at 96% on the test's five seeds, **and has about 85% over 24.**

Its cell's one way out works on about one channel, and the sender keeps leaving that for others that the survey has overrated. The link then warns.
Weighing a channel's first tries more raised `herd`'s share from 0.852 to 0.862 over 32 seeds, but cost eight small sites 0.012. Probes that prefer good windows gained nothing in share. Neither was kept.

## A relay's death under load

The chain's survivor must carry 350 readings a second, which takes 60% of its time.

| step | on time, over eight relays |
|---|---|
| at first | 0.45 to 0.79 |
| patches that keep a moved device's open windows, so that its part arrives | 0.52 to 1 |
| no patch or new plan at all | 0.57 to 1 |
| that, with appointments for twice the load | 0.69 to 1 |
| a loaded orphan puts off its report, and values a window by its room | 0.91 to 1 |
| it prefers short ways and short queues, and a swamped rescuer backs off no more than it does | 33 of 36 runs over 0.99 with every flow held |

- **A wrong guess:** that a quick whole plan was the answer. Under this load it started 29 s after the death, and its notice reached two neighbours 5 s apart. Even a cold plan without the relay carried only 0.62 to 1.
- The price of putting off the report is that the subtree gets no grants for up to five minutes. A plant that never calms down then gets the patch, and its harm.
- Orphans that wait to fill their frames gained nothing. Nor did six rescue windows in place of three.

Each gateway's busiest relay dies in the alarm. The table has its flows' messages on time, by the second, for the next nine. The goal is 0.95.

| | 8 radios | 2 radios |
|---|---|---|
| Marrowind, readings | 0.98 to 1 | 0.88 to 0.94, from 0.96 before the death |
| a third of `works`, readings, three seeds | 0.67 to 0.97 | 0.52 to 0.76, from 0.95 |
| the same, commands, two seeds | 0.99 to 1 | 0.83 to 1 |

**What binds on `works`** is the rescuers' room. One orphan with 180 readings a second had a single rescuer, whose way held 85.
Choosing rescuers by their spare room, allowing seven of them, and putting off lighter orphans' reports made no difference beyond noise. Longer appointments throughout, two at most for a relay, took the share from 0.97 to 0.91.

## What is left

- With a tenth of all frames lost, a third of `works` promises 0.49 to 0.54, and 0.98 to 0.99 of priority 0. A quarter of all tries fail, and its busiest appointments have only that much spare room.
- A receiver that goes deaf on all the channels of a link's windows stays cut off, as `DeafChannel.KnownIssue*` shows. No noise tells of it, so each new plan takes the same channels.
- In Marrowind's `herd`, the dead cell's flows are 10 to 27 hops from a gateway. A price on hops beyond ten shortened the longest to 20, and gained nothing.
