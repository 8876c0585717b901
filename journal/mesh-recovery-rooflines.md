# How near recovery is to its limits

**The problem.** The promises survive a gateway's death, a power dip and a late gateway, but some of the share does not. This file holds each goal for those faults against the best that was measured, and against a **roofline**: what an instant and free repair would give.
All figures are simulated. Pairs are the promised share and that of priority 0. Measured shares are one run each of [draw 43](scoreboard-on-draw-43.md), the better of its two builds, and one run moves by up to 0.06.

## A gateway dies

Its peers take it for dead after 0.2 s. By nearest gateway, its cell sends 16 to 55% of the messages, so that wait costs at most 0.001 of a run. The limit is what the other gateways can carry afterwards.

So each plant was started without that gateway, and played for the alarm's first 20 s. Its plan is then made for the survivors and delivered in calm, which no repair can beat by much.
If the gateway is dead for a part *d* of the scored time, the roofline is *d* times that share, plus 1 - *d* times the share of the same alarm with no fault.

| row | *d* | without the gateway | no fault | roofline | best measured | goal |
|---|---|---|---|---|---|---|
| Marrowind, `crash-in-alarm`, 8 radios | 1/4 | 0.858, 0.859 | 0.999, 1 | 0.964, 0.965 | 0.959, 0.968 | 0.98, 0.97 |
| The same, 2 radios | 1/4 | 0.776, 0.843 | 0.994, 1 | 0.940, 0.961 | 0.930, 0.947 | 0.93, 0.95 |
| Marrowind, `herd` | 1/2 | 0.495, 0.841 | taken as 1 | 0.748, 0.920 | 0.764, 0.931 | 0.85, 0.95 |
| `works`, `lost-gateway` | 1/3 | 0.827, 0.860 | 0.955, 1 | 0.912, 0.953 | 0.892, 0.904 | 0.96, 0.95 |

This roofline is an estimate from one run, and holds for today's scheduler only. Two rows pass it, since a run of 20 s weighs the alarm's first marks more.
If all that arrived on time without the gateway had also been promised, and nothing were lost otherwise, the four shares would be 0.977, 0.959, 0.788 and 0.965.

**So the goals of `herd` and of the crash with 8 radios are out of reach of any repair.** The dead cell's paths are too long for its deadlines, and only another gateway or shorter paths would help.
`works` needs a better share in calm too, but its priority 0 lacks 0.05 that a repair could gain. Two radios are within one run's chance of their goal.

## A gateway first gets power in the alarm

It gets power 10 s into 90 s, and [needs about 4 s](mesh-late-gateways.md) to link, listen and plan. So 14 s have the share of the plant without it, which was played, and 76 s at best that of the alarm with no fault.

| site | the first 14 s | no fault | roofline | best measured | goal |
|---|---|---|---|---|---|
| `works` | 0.814, 0.846 | 0.955, 1 | 0.933, 0.976 | 0.844, 0.867 | 0.90, 0.93 |
| `hall` | 0.928, 1 | 0.999, 1 | 0.988, 1 | 0.977, 1 | the same |
| `yard` | 0.672, 0.791 | 0.999, 1 | 0.948, 0.967 | 0.764, 0.857 | the same |
| `skid` | 0.429, 0.496 | 0.999, 1 | 0.910, 0.922 | 0.748, 0.820 | the same |

Only `hall` meets the goal. On `skid`, priority 0 can't. **`works` and `yard` could, and do not:** their cells take [20 to 30 s to deliver](mesh-annexing-a-cell.md#what-stands-in-the-way), and valves that have spent their budgets by then stay out.

## A fifth of the devices is off for 2 s

A sensor without power sends nothing, so only commands are lost in those 2 s. A mark then lasts 2 s at least, in which none of those devices' messages is promised. The roofline takes both off the share with no fault.
It counts no flow that only passes a restarted relay, so it is too high.

| site | those devices' part of the messages, and of priority 0 | roofline | best measured | goal |
|---|---|---|---|---|
| `works` | 0.20, 0.24 | 0.950, 0.989 | 0.878, 0.828 | 0.90, 0.93 |
| `hall` | 0.28, 0.13 | 0.993, 0.994 | 0.931, 0.983 | the same |
| `yard` | 0.18, 0.20 | 0.995, 0.992 | 0.970, 0.945 | the same |
| `skid` | 0.18, 0.20 | 0.993, 0.991 | 0.956, 0.946 | the same |

Three sites meet the goal. `works` could, and does not. A device has 16 bytes of flash, so each must be [sent its part again](mesh-power-dips.md), and `works` has 516 to serve.
The eight rows of these two faults have means of 0.883 and 0.904, and their rooflines of 0.964 and 0.979.

## The other goals

These were measured at 964fd8ae.

| row | measured | roofline | goal |
|---|---|---|---|
| A cable that is out for 3 s in every 10, 24 times | Valves 0.9988 to 0.9994, on 12 seeds | 1, less the commands that the first two outages cost. No hold can begin sooner | 0.99: met |
| The pilot's first reading after all gateways regain power | 0.06 to 0.42 s, on 10 seeds each of cuts of 0.3, 2, 20 and 100 s | A device's answer with the time, and then a slot: a few cycles of 33 ms. A real program's start comes on top | 3 s: met |
| Swarm seeds that leave a flow out | 28 of 999 from 550,001, or one in 36. Of those, 11 are `stuck` | None is known. The checker asks only for flows that calm runs hold or carry | Under 1 in 200, and none stuck: **missed** |
| `marrowind-1000` live through `crash-in-alarm` | Not measured for this file | | Within 0.02 of the simulator |

Flows are promised only 4 s after such a blackout, though their readings arrive sooner.

No swarm seed broke one of the four promises. [The last fixes](mesh-stuck-flows.md) ended `no_route` as a cause, but **no gain in the rate is shown:** earlier counts had 17 and 19 of 400, and 8 of 430. These seeds were not traced.

| failure | the flow's cause, with the number of seeds |
|---|---|
| `not_readmitted` alone | `path_too_slow` 8, `missing` 3, `weak_link` 2, and one each of `budget_spent`, `busy_relay`, `device_silent` and `shed` |
| `stuck` | `budget_spent` 4 (550057, 550522, 550632, 550774), `shed` 2 (550088, 550584), `missing` (550055), `weak_link` (550168), `other_controller` (550341), `never_heard` (550408), `on_trial` (550856) |

Seed 550888 failed as `history_needless_warning`: history warned that a valve may have forgotten fail-safe actions, and the checker holds that it forgot none. The valve had lost power.
From the code, the likely cause is that no answer to its report had reached it by then, so its flash still said that one was owed. That was not confirmed.

## What was not built

- **A second way for priority 0.** It was [argued against](mesh-standby-plans.md#a-second-way-for-priority-0) from the standby plans' figures, and never built or compared.
- **Plans sent as differences, and air that is kept for them.** A piece that borrows an appointment is the likeliest gain for the late gateway and the dip alike.
- **Standby plans in the 90 s after an annexing.**
- **A smaller repair.** One record of links and one function for the next step [replaced three classes](mesh-link-health.md), but the others still judge links by their own rules. `mesh/manage` and `mesh/join` grew from 11,900 lines to 13,400.
- **A planner that knows which flows its last plan held,** which [most late returns](mesh-slow-returns.md) need.
