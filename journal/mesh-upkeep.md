# What the planned mesh spends on upkeep

**The problem.** With its plan handed over, `any` 4 had 0.84 of its readings on time. With everything over the air its
promised share was 0.14, "control" took 37% of the air, and a third of the frames to gateways failed. The two shares are
not the same measure: the first has no trials or marks.

**How it was measured.** A temporary trace listed each frame's contents, and shared its air time out by their bits. Alarms
ran from 60 to 80 s. Each figure is one run. **Any small change moves a share by up to 0.1** on these overloaded sites.

## Where the air went

Percent of the air in the alarm. "After" also had heartbeats in the scheduler's demand, which was not kept.

| | `any` 4, before | after | `works`, 2 radios, before | after |
|---|---|---|---|---|
| heartbeats and reports | 33.7 | 31.0 | 10.2 | 8.2 |
| grants | 5.6 | 1.4 | 2.8 | 1.4 |
| empty frames that keep appointments | 3.9 | 2.9 | 2.5 | 2.9 |
| beacons, clocks, probes, contention | 3.0 | 2.6 | 2.1 | 2.0 |

The summary's "control" counts receipts too. They are 25% of the air on `skid`.

- **Air was the wrong measure for grants.** On `any` 4, 55 a second preempted an appointment, and so did 61 commands. The
  two gateways receive about 360 frames a second, so that explains their failures. Under 1% of the air contended.
- **Most grants only flipped a flow between spare and not.** Those were not rationed, and each drew a report. Most went
  to slow flows, whose readings cost less than the grant.
- **A command waited 8 ms at most for a clear window,** however much slack its bound left.
- **Every flow reports when the plan starts,** and again after 1, 3, 7 and 15 s. One relay was offered 1.6
  times its capacity in traffic that it can't shed, and so it shed every flow below priority 0. That was with the changes below.

## What each change gained

Promised share, with seeds 1 and 2 where there are two.

| changes, added in turn | `any` 4 | `any` 5 | `skid` | `works`, 2 radios | `hall` |
|---|---|---|---|---|---|
| none | 0.14, 0.30 | 0.34, 0.38 | 0.78, 0.83 | 0.34 | 0.94 |
| A sensor is told that it is spare only after 16 more readings in earnest | 0.33 | 0.31 | 0.74 | | |
| Early reports are not repeated while air is short | 0.36 | 0.33 | | | |
| A command spends up to 0.8 of its slack on waiting for a clear window | 0.42, 0.65 | 0.44, 0.49 | | | |
| as kept, where a sensor that is still spare stays so | 0.45, 0.65 | 0.49, 0.49 | 0.78, 0.87 | 0.47 | 0.94 |

Frames to gateways now succeed 82 to 86% of the time on `any` 4 and 5, for 66 to 80% before. Priority 0 went from 0.27 to
0.44 on `works`. With half of the slack in place of 0.8, both `any` sites had 0.39, and priority 0 had 0.96 and 0.57, for
0.93 and 0.43.

Leaving one change out, from a version with heartbeats in the demand:

| | `any` 4 | `any` 5 |
|---|---|---|
| all | 0.56, 0.57 | 0.32, 0.41 |
| without the rule for grants | 0.32, 0.49 | 0.34, 0.39 |
| without the rule for reports | 0.47, 0.59 | |
| without the rule for commands | 0.39, 0.43 | 0.20, 0.34 |

The rule for reports is within the noise. It stays because it cut reports at the start from 275 a second to 50. Its
cost is that a bound in status may be a minute old in a crowd's first minute too.

## Not kept

| change | `any` 4 | `any` 5 | against |
|---|---|---|---|
| The scheduler counts each device's heartbeats, at the pace of its smallest budget | 0.56, 0.57 | 0.32, 0.41 | 0.42, 0.65 and 0.44, 0.49 |
| Shed ranks return in doubling steps | 0.51, 0.58 | 0.33, 0.39 | 0.56, 0.57 and 0.32, 0.41 |
| Shedding counts spare readings as demand | 0.50, 0.55 | 0.34, 0.36 | the same |
| Each link from a gateway has a clear window | 0.38, 0.65 | 0.44, 0.43 | 0.45, 0.65 and 0.49, 0.49 |
| A parcel waits five cycles for a clear window | 0.36, 0.58 | 0.42, 0.48 | the same |
| No quick heartbeats under a bad verdict | 0.34 | 0.31 | 0.36 and 0.33 |
| Shedding down to 75% of capacity, with the last | 0.27 | 0.37 | 0.34 and 0.31 |

The figures "as kept" may be lucky draws, since both changes that were tried on top of them lost a little.

## What is left

- **Upkeep is far from the goal of 5%.** It is about 38% of the air on `any` 4, and 15% on `works`. Most is heartbeats, which
  the notice of 2 s asks for. `any` 4 has 435 devices with three flows each, and sends about 470 a second, of 150 bits.
  One for each device every 1.35 s would be 320. They take a third of what its gateways receive. Only a shorter form
  can save much: one that relays merge, say.
- Flows are still shed for some seconds after a plan starts, by the first reports.
- Shedding swings. Flows that have been marked rest, the load looks light, and the level jumps back up within 3 s.
- Grants that only tell a state still preempt about 15 appointments a second on `any` 4.
