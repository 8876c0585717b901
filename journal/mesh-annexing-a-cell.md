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
