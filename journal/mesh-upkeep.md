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

## What was left after that

- **Upkeep is far from the goal of 5%.** It is about 38% of the air on `any` 4, and 15% on `works`. Most is heartbeats, which
  the notice of 2 s asks for. `any` 4 has 435 devices with three flows each, and sends about 470 a second, of 150 bits.
  One for each device every 1.35 s would be 320. They take a third of what its gateways receive. Only a shorter form
  can save much: one that relays merge, say.
- Flows are still shed for some seconds after a plan starts, by the first reports.
- Shedding swings. Flows that have been marked rest, the load looks light, and the level jumps back up within 3 s.
- Grants that only tell a state still preempt about 15 appointments a second on `any` 4.

# A second pass

**The goal of 5% is missed on every site.** Figures are single runs of 20 s alarms. The rest of the mesh changed in between,
so "before" and "after" hold more than these changes, unless a table says otherwise.

## What a proof must say

Each open flow needs, at least every 1.35 s, its next serial and an instant at which its device was alive, under the device's
key. A small budget needs it sooner: four flows at q = 0.998 send 42 of `any` 4's 460 heartbeats a second. The least for one flow is
about 9 bits of flow, 14 of serial, 8 of time, 2 of beat and 3 of form. That is 36 bits where the tag is merged, and 68 on other hops.
The serial keeps 14 bits, so that a gateway that takes a cell over can make it out with no history.

**I took bits for the main cost, and frames are.** Percent of the air, before:

| | `hall` | `any` 4 | `works`, 2 radios | `yard` | `rack` |
|---|---|---|---|---|---|
| bits of proofs and parcels in frames that go anyway | 6.3 | 8.8 | 2.9 | 2.5 | 1.4 |
| frames with only proofs | 15.0 | 20.1 | 3.0 | 3.2 | 1.8 |
| empty frames that keep appointments | 8.9 | 3.3 | 2.7 | 5.9 | 0.7 |
| beacons | 1.8 | 1.9 | 1.3 | 1.8 | 1.2 |

On `hall`, beacons and one frame for each leaf's heartbeat come to about 4% before anything is relayed (worked out). What costs
promises is another thing: the time of a gateway's radio.

## What was changed

- **The summary** has upkeep's share. A frame and its acknowledgement are shared out by the bits of its contents.
- **Reports.** The first is spread over up to 4 s and repeated once, not five times. By itself, with the next change:
  `hall` 0.94 to 0.99, `yard` 0.93 to 1.00, `any` 4 0.45 to 0.49, `any` 5 0.40 to 0.39, `any` 7 0.18 to 0.31, `any` 9 0.56 to 0.60.
  The cost is that a reason may say "its path" and name no relay, until a report comes: 570 of 8,085 statuses on Marrowind with one radio, and 19 of 6,968 on `works`.
- **Bare heartbeats** have a beat of two bits, for which the frame has a short form.
- **A busy gateway rations grants.** It sent 10 a second on `any` 5, of which 6 only told a state. It now tells a state every 2 s, and
  makes one flow spare a second. The cost is that a sensor's application may wait minutes for its state while the gateway stays busy.

| share / priority 0 | `any` 5 | `any` 9 | Marrowind, 2 radios |
|---|---|---|---|
| before | 0.51 / 0.63 | 0.67 / 0.90 | 0.50 / 0.49 |
| no grants in the alarm: a ceiling | 0.66 / 0.72 | 0.71 / 0.90 | |
| rationed, with a few other commits | 0.60 / 0.78 | 0.65 / 0.93 | 0.65 / 0.67 |
| later, rationed | 0.65 / 0.89 | 0.74 / 0.94 | 0.76 / 0.96 |
| the same, but only states are rationed | 0.69 / 0.93 | 0.74 / 0.97 | 0.71 / 0.95 |

So rationing the grants that make a flow spare is within the noise.

| before, after | upkeep, % of the air | proofs, % of the bits sent to gateways | reports a second |
|---|---|---|---|
| `rack` | 6, 5.6 | 4, 2 | 17, 2 |
| `any` 9 | 11, 8.5 | 5, 3 | 23, 3 |
| `any` 5 | 14, 9.5 | 7, 4 | 31, 6 |
| `works`, 2 radios | 14, 12.9 | 9, 6 | 81, 27 |
| `yard` | 16, 15.8 | 6, 5 | 11, 13 |
| `skid` | 17, 18.3 | 11, 8 | 15, 5 |
| `any` 7 | 20, 21.3 | 14, 11 | 21, 2 |
| `any` 4 | 41, 34.0 | 37, 28 | 42, 8 |
| `hall` | 37, 36.5 | 28, 24 | 49, 21 |
| Marrowind, 1 radio | 26, 36.6 | 27, 25 | 94, 76 |

`skid` now has more parcels. With one radio, Marrowind now sheds at the sources what it used to drop on the way, so the whole is smaller.

## Not kept, or not built

| design | gain | why not |
|---|---|---|
| An appointment rests for 11 cycles, not 3 | Measured: upkeep 37.5 to 32.3% on `hall`, 14.4 to 11.2% on `yard`, and 6 to 15% fewer frames. The mean share of four sites was 0.946 for 0.945 | A faded channel is left 264 ms later, and no share was gained. It was not tried under faults |
| No report for `busy_relay` | Measured: a mean share of 0.530 for 0.531 on four sites | No gain |
| Relays merge a subtree's proofs under one tag | Estimated: 2% of `hall`'s air, and little at the gateway, where tags are merged already | The gateway must guess every serial. One lost reading or revoked device would end the whole subtree's leases |
| A sibling in 16 bits, with its whole serial under the tag | Estimated: 4% of the bits at `hall`'s gateways | A wrong guess spoils a frame of merged readings, and no relay can foresee it |
| "All my other flows have been quiet for 2 s", resolved by the controller | Estimated: the same, since each flow must still be named every few seconds | Flows would return later after an outage |

Siblings are the largest part left at the gateways of `hall` and `any` 4: about 55 bits a heartbeat.
