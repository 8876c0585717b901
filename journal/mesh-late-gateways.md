# A gateway that first gets power in an alarm

Two gateways carry a site that needs three, and the third gets power 10 s into a 90 s alarm. Simulated, on layouts 1 to 3 of `hall`, `skid` and `yard`. One run's share moves by 0.04 with any change.

## The timeline

Layout 1, in seconds from the gateway's power.

| | `hall`, 448 devices | `skid`, 390 | `yard`, 761 |
|---|---|---|---|
| It is ready | 1.4 | 1.3 | 1.6 |
| The plan is made | 4.4 | 4.8 | 3.7 |
| Parts a second, at c12b1956 | 1 | 8, and a patch voided the plan | 3 |
| So the plan started | never | never | never |
| Now: half of the parts, nine tenths, the start | 9, 19, 22 | 10, 17, 20 | 9, 20, 23 |

Delivery was and is the longest stretch. Smaller parts, a limit on the pieces in flight and an urgent pace came first, and took the mean share from 0.70 on layout 1 to 0.77 on all three layouts.

## Each further change

| change | gain in share | method |
|---|---|---|
| The idle gateway delivers its own cell, and its peers deliver that cell last | +0.026, all of `yard`'s plans start | nine runs each: 0.770 to 0.796 |
| The same, only where its way has fewer hops | +0.011. Dropped | the same nine |
| Start at 92% | +0.001: `yard` +0.02 and `skid` -0.01 | the same nine |
| Start 4 s after 88% | not measured alone. It keeps the wait where the last parts are quick | |
| Marked flows are tried anew when the gateway first carries | +0.013, and none worse | four pairs that are alike until then |
| The gateway listens to every device's beacon while it probes | not measured alone. It knew 9 to 19 links a radio, where its peers know 30, and once got only two children | |
| It listens for 3 s more before it probes | +0.004 in two sets of eight runs. It finds 32 links, and the plan is 3 s later | |
| On `works`, it listens for 4.2 s and probes for 2.2 s. Both times now grow with the plant | 7 children for its cell in place of 3. After the switch 0.96 are on time, where 0.87 were | one run each |
| Pieces that fail in their slots do not contend | -0.03 on two runs. Dropped | |

Pardons end 9 s after the gateway answers, because `relapsing` counts marks from 10 s after a change. So the new trial clears no mark, and leaves out flows that can't afford another failure.

## With one radio, and with loss

Layout 1, one run each. The columns are the promised share of the late gateway's run and of [the power dip's](mesh-power-dips.md).

| | late gateway | its plan starts after | power dip |
|---|---|---|---|
| `hall`, one radio | 0.586 | 24 s | 0.858 |
| `skid`, one radio | 0.359 | 47 s | 0.765 |
| `yard`, one radio | 0.677 | 25 s | 0.871 |
| `hall`, a tenth of frames lost | 0.614 | 25 s | 0.827 |
| `skid`, a tenth lost | 0.185 | 38 s | 0.650 |

On one radio, delivery halves what the two gateways carry while it lasts.

`works` had 0.771 and 0.762 with a late gateway before the longer survey, and 0.945 and 0.896 in a power dip. With the longer survey the first is 0.799 and 0.809, and its plan starts 43 s after the power.

## Marrowind's `herd` is no problem of return

It still has 0.735 and 0.911. The gateway's cell is back 6 s after its power, and whole 6 s later. All the rest goes while it is dead: the share stays at 0.52 for that minute, and 0.40 is on standby paths that are too slow for their deadlines.

## On a draw that nothing was tuned on

Draw 23, the `upset` rows of three plants, one run each. From c12b1956 to a later build, so other changes to the mesh are in it too.

| Promised share | late gateway | power dip |
|---|---|---|
| `hall` | 0.908 to 0.919 | 0.903 to 0.948 |
| `yard` | 0.752 to 0.823 | 0.940 to 0.949 |
| `skid` | 0.688 to 0.702 | 0.889 to 0.923 |

The mean share rose from 0.846 to 0.877, and priority 0 from 0.877 to 0.894. **Loops held fell from 0.568 to 0.456,** and that is not traced.
Priority 0 fell in two rows: `skid`'s late gateway (0.757 to 0.726) and `yard`'s dip (0.927 to 0.910). Four rows of six still miss the goal. No promise was broken.

## What stands in the way

**The switch costs the new cell commands for 2 s,** on about 15 seeds of 20 on the pilot. Pieces for hops of the old plan go on contending, and some relays lack their new neighbours' clocks.

**Delivery itself costs the flows.** On `skid`, messages on time fall from 0.87 to 0.65 for the 15 s that it takes, and the promised share from 0.7 to 0.3. Valves spend their budgets then, so a tenth of the share is still out a minute later.
The two running gateways are overloaded, and so are the windows of their trunks: one had 22 of 176 contending tries acknowledged. The cost follows the number of tries, whatever the pace.

With a free and instant switch at 22 s, `skid` would have about 0.89. To get there, fewer parts must cross the full gateways:

- Move only the new cell, as a patch that keeps the other cells' slots, delivered from the new gateway outwards. Patches find no appointments today, so that is work in the scheduler. Not built.
- Let a gateway borrow a child's appointment for a piece. That costs one frame, where a window takes five to eight tries. Not built.
