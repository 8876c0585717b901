# A late gateway annexes a cell

**The problem.** A gateway that first gets power in an alarm made the plant worse before it made it better. All figures are simulated. Unless said otherwise, the alarm lasts 60 s and the gateway gets power 10 s into it.
Variants were forked from one run just before the plan was made, so they share their past. Each is one run, and one run's share moves by about 0.03.

## Where the share went

| site, radios a gateway | share before the power | while the whole plan was delivered | for how long | share of the run | with no new plan at all |
|---|---|---|---|---|---|
| `skid` 1, 2 | 0.82 | 0.33 | 13 s | 0.648 | 0.780 |
| `hall` 1, 2 | 0.83 | 0.70 | 12 s | 0.798 | 0.804 |
| `any` 5, 1 | 0.54 | 0.33 | 27 s | 0.454 | |
| `any` 7, 1 | 0.27 | 0.08 | over 45 s | 0.143 | |

On `skid`, 390 parts took 5,500 long frames and 1,500 for confirmations. They collided with commands, valves were marked, and marked valves were thinned. With one radio, each piece pre-empts the appointments of a gateway that is full.

| tried on the whole plan | share, against the figure above |
|---|---|
| A third of the pace, on `skid` | 0.625 |
| 2.5 times the pace and more pieces in flight, on `skid` | 0.593 |
| 3 times the pace, on `any` 7 | 0.157 |
| Pieces never contend, on `skid` | 0.567 |
| No standby plans after the switch, on `skid` | 0.667 |
| No ration for valves on trial, on `skid` | no change at all |

So no pace helps. Fewer parts must be sent, and not by the full gateways.

## The design

The new gateway takes whole subtrees of the running plan as a region of its own. It delivers their parts itself, and they start by a notice that the other devices ignore. Those get no new part.

- **Who moves.** The gateway's cell is drawn as for any plan. A relay moves only with all that depend on it: its descendants, and the valves whose commands it carries. It moves if half of those are in the cell. On six sites that took 98 to 103% as many devices as the cell has.
- **Its slots** avoid the running ones. Windows' loads are not known, so each counts as used in one cycle of ten.
- **The old gateways** drop their routes to the valves that have moved, and help with the delivery at a fifth of the urgent pace. Relays keep their dead links until some patch replaces their parts.
- **A whole plan follows after 5 minutes,** since the old cells' slots were made for another load. Standby plans wait for 90 s.
- A small plant, one whose gateways are all idle, or two gateways at once, get a whole plan as before.

A patch that starts part by part was not built. It would reverse the links of a whole cell one by one, and its valves would have no route meanwhile.

## Each choice

| choice | with | without | where |
|---|---|---|---|
| Annexing, as first built | 0.648, 0.642, 0.270, 0.706 | 0.481, 0.454, 0.143, 0.648 | `any` 4, 5 and 7, `skid` 1 |
| Standby plans wait | 0.770 | 0.706 | `skid` 1 |
| Slots avoid the running ones | 0.770 | 0.753 | `skid` 1 |
| The old gateways help at the urgent pace after 3 s | 0.862, 0.301 | 0.897, 0.268 | `any` 3 and 7 |
| They help at once, at a fifth of it | 0.739 | 0.728 | the mean of six sites |
| Start 1.5 s after 88% hold it, not 4 s, together with the [fairer errands](mesh-power-dips.md) | 0.742 | 0.728 | the same six, with no help |

The fairer errands were later [reverted](mesh-power-dips.md), so the start's own gain is not known. The runs with annexing also had the fix for useless clock answers, which gains about 0.02 on a whole plan.

## The scoreboard's scenario

The alarm lasts 90 s. One run each, on layouts that the design was tuned on or near, from d484781b to the first form of annexing. Other changes of the same hour are in it too. No unused draw was played.

| site | share | priority 0 | loops held |
|---|---|---|---|
| `hall` 1 | 0.882 to 0.927 | 0.993 to 0.989 | 0.50 to 0.38 |
| `hall` 2 | 0.911 to 0.945 | 1 to 1 | 1 to 1 |
| `skid` 1 | 0.782 to 0.720 | 0.768 to 0.704 | 0 to 0.10 |
| `skid` 2 | 0.745 to 0.836 | 0.809 to 0.869 | 0 to 0.17 |
| `skid` 3 | 0.775 to 0.877 | 0.797 to 0.898 | 0 to 0.43 |
| `yard` 1 and 2, afterwards only | 0.905, 0.897 | 0.938, 0.943 | 0.78, 0.78 |
| `works` 1, afterwards only | 0.739 | 0.871 | 0 |

`works` had about 0.80 in [an earlier run](mesh-late-gateways.md), so it may have lost. In a later run its cell started 30 s after the power, and 0.89 were promised at the end. There the first plan had come so late that a third of the traffic was still on trial as the alarm began.

## What went wrong

**A patch undid the gain on `skid` 1.** With no patches that run had 0.815. The cell's first patch changed 62 parts of 104, after three reports of lost links.

- The first guess was that valves lost their routes with their detours. Mending that changed nothing in this run. It is kept, since detours through annexed devices are common.
- The cause: a region's survey was cut down to its own nodes. A short report counts as a table with room, so links that only one end had named looked one-way. The annexed cell had been planned with the whole survey.
  Patches beside an annexed cell now see all of it, and avoid the other regions' slots. They then had 7 to 11 parts.

Even those cost `skid` 1: 0.618 against 0.671 with no patches, on a later build whose first plan was poor. On layouts 2 and 4 no patch was needed, and the shares were 0.903 and 0.799.

## The trial

A second model played two plants of 190 devices with one radio a gateway. The late gateway died again during and after the annexing, another one did, all lost power, and a quarter of the devices did. No promise broke, and all recovered.
If another gateway died 4 s after the late one came, the share was 0.47, against 0.52 with whole plans. Any other change of plans now voids a cell that has not started. That case was not played again.

In one run of 7 minutes in an alarm, 0.98 were promised with the annexed cell. That fell to 0.74 at 255 s, which was not traced, and was 0.97 after the whole plan. Two late gateways at once were not tried.

## What stands in the way

- **The cell's delivery still takes 6 to 16 s, and 20 to 30 s on `yard` and `works`.** Pieces wait for up to 2 s at a busy relay before they contend. Lending an appointment to a piece would end that. Not built.
- **No standby plans for 90 s.** The annexed devices could go back to their old parts, whose slots are still there, for the price of a notice. Not built.
- **Loops.** On `skid` 2 with a whole plan, 18 of 30 were marked before the gateway even had power. No faster change saves those.

## The pilot annexed too

`late-gateway` fell under 0.995 on about one seed in 20, minutes after the gateway had come. The pilot's busier gateway has 23 to 28% of a radio's load then, and the limit for annexing was 25%.
Changed links later earned its cell of 16 devices a whole plan, which was made blind to the other regions, and their links broke. Such a need now divides the plant anew, which alone mended both traced seeds.
The limit is now 33%, so the pilot gets whole plans as before. At d484781b, 1 seed of 36 fell short, at 0.987.
