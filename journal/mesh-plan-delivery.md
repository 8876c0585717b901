# Getting plans to the devices sooner

**The problem.** After a gateway's death, a late gateway or a power dip, the remedy was ready within seconds and then took minutes to arrive. Figures are single simulated runs on layouts 1 and 2,
unless a number of seeds is given. The bound, the scheduler and the way up changed meanwhile, so compare only within a row or a table.

## Timelines

A gateway dies at 85 s, in the alarm, and returns at 115 s. Seconds after the death, at c12b1956:

| site | noticed | standby parts held | switch | what then costs the share |
|---|---|---|---|---|
| `hall` 1, `skid` 1, `yard` 1, `rack` 1 | 0.15 to 0.2 | all | 0.6 to 0.9 | the survivors' capacity: 0.76 to 0.97 on time |
| `any` 7 | 0.15 | 82% | 7.7 | the same, and worse than with no switch |
| `any` 6 | 0.2 | 73% | 25 | the dark cell |
| `any` 5 | 0.2 | 68% | never | the dark cell |
| `works` 1 | 0.2 | 48%, and 82% after 25 s | never | the dark cell |

On `yard` 1, a twelfth of the slow devices died in the alarm. The first losses were reported after 1.4 s and patched after 1.6 s. The three children of the first dead relay had their parts after 10 s.
In a power dip on `hall` 1, already with smaller parts, half of the devices had theirs 4 s after the power, 90% after 8 s and the last after 12 s. Readmission was not timed flow by flow.

So the longest stretch was delivery, everywhere but on the sites of the first row.

## Where delivery's time went

- A thin standby part had 70 bytes, and took 145 on the air in 1.7 pieces. An ordinary one also carried the hop key, to devices that had it.
- A trunk link had two short windows for the plans of 150 devices.
- The courier sent by the clock. Pieces queued at the gateway, and after 15 cycles they contended: on `works` 1, 1,266 of 1,566 before their first try. Beside a plan, four such tries in five fail,
  and the backlog then stopped every branch.
- Standby plans were all divided and mostly made by the same few gateways, so the last was ready 15 s after the first plan.

## What was changed

| change | its own effect |
|---|---|
| Fields go as differences, in exponential Golomb codes. A whole piece has a short header, and a known hop key goes by a 16-bit name | Parts of 107, 127 and 138 bytes became 71, 85 and 92 (`hall`, `skid`, `works`). With a faster pace too, `any` 7 had all its standby plans 20 s after its start, where it had 69 to 86% after a minute |
| A down link gets a window for each doubling of its subtree, long enough for a full piece | `skid` 1 `power-dip`: 0.886 to 0.907, with a faster pace in both. `yard` 1: no change |
| The least busy gateway makes each plan | On `works` 1 the last standby plan is ready at 37.8 s, from 42.5 |
| A credit of 4 to 16 pieces for each branch, and 60 cycles of patience in the queue | `skid` 1 `power-dip`: 0.907 to 0.925, and 0.919 in the final form. Standby delivery on `works` 1 had cost valves 3 to 9% of their commands, and now costs none |
| Standby pieces contend only at every fourth try | No effect on the share that one run shows. It ends hundreds of tries to each dead device |
| Standby plans trickle through a full gateway, at a twentieth of the pace | They had stopped: six devices of `hall` 1 lacked theirs for two minutes |
| The same while a gateway's traffic is above its usual level (`Surge`) | `works` 2 sent 100 pieces a second through its alarm from each gateway, and now sends 4. On time in that alarm: 0.963 on an earlier build, and 0.98 |
| A notice contends after 5 cycles, and the top of a tree tries for 45 | See below |

Standby pieces also wait for 3 s after a plan's start. In one seed of `late-gateway` they began just as a relay that was late started its part, and its valves missed every command for a second.
The wait cures that seed, but on 12 seeds of a shorter form the returned cell misses as many commands as before (270 against 269). Pieces that still contend after the switch, and missing clocks, cost more there.

Marrowind with eight radios now holds 98% or more of each standby plan at 60 s. `works` holds 50 to 98%, and Marrowind with two radios 0 to 55%.

## The bystander

An `apply` that changed both the slots and the hop key silenced a sensor beside a gateway for seconds. Its notice had failed in the one window of its link, and stayed in the planned queue until it was useless.
`PlansAfterFaults.KnownIssueAFewSilenceABystanderAsTheyStart` makes 25 such changes. In an earlier form of it, 12 seeds had 54 silent half seconds, 23 with the longer tries alone, and 1 with both changes.
In its final form, 5 of 24 seeds still have one silence of up to 1.5 s. The live script that found it still shows it, in both of two runs on a busy host: a sensor lost 86 readings in the 23rd `apply` at 0c33504d, and 38 in the 6th at 964fd8ae.
That is 2 of 29, against 6 of 67 on 779c9f2a, so the live bug may have another cause than the story's. It was not traced, and stays listed.

## Wrong guesses, and what was not built

- **That the pace limits a power dip.** Four times the pace changed nothing on three sites, and nor did asking a third as often. The asks were lost on their way up, and pieces overflowed the trunk.
- **That a faster pace is nearly free.** A whole plan costs `hall` about one second of all its traffic, at any pace. Fast is right only if the plan gains something.
- **That a gateway's own radios tell when the air is full.** With eight, the relays fill first.
- **That only an alarm raises a gateway's traffic.** A new plan that gave it more devices did too, and held the standby plans back for minutes. The usual level is now learnt anew with each plan.
- **Differences from the running part** were not built. A whole plan moves nearly every window, so there is little in common. That needs a planner that keeps what it can.
- **An arithmetic coder** would give about 0.55 of the old size in place of 0.67, by an estimate from the fields. Frames' fixed costs make that a gain of about 15%.
- **Loops' devices first** was not built. A whole plan starts only once nearly all hold it, and after a dip the relays must come first.

## What stands in the way

Only about 60% of a gateway's first tries with a piece succeed on `works`, since the relay is passing the last one on or the window collides. With two radios, a gateway counts as full in calm.
Slots that are reserved for parcels would help both, at a steady cost to the main job.
