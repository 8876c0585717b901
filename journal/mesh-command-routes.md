# Routes that leave commands slack

**The problem.** On `works`, priority 0 had 0.82 to 0.99 from one plan to the next. [Traces](mesh-command-windows.md) showed two causes in the bad plans.

- **Detours round busy relays.** A busy relay cost as much as five hops, whatever the deadline. Valves with 60 ms got routes of ten or eleven hops.
- **Relays that served both directions.** The tree kept at most 0.7 of a relay's time for commands. Where all of a gateway's neighbours were full, that was cheap enough to take:
  a relay of 19 valves had appointments for 68% of its cycle.

Figures are means of single runs with 20 s of alarm, on cuts of two cells and on small sites. A new plan alone moves one site's priority 0 by up to 0.1.

| eleven sites: seven cuts of `works`, two of Marrowind, two racks | share | priority 0 | commands missed | loops held |
|---|---|---|---|---|
| before | 0.799 | 0.919 | 1.66% | 0.63 |
| pre-empting windows are planned as used 0.05 of the time, for 0.25 (with windows aligned to slots, which was dropped) | 0.802 | 0.913 | 1.96% | 0.62 |
| and a slow route pays a third or a ninth for busy relays | 0.775 | 0.909 | 1.66% | 0.59 |
| the same, but in full for a gateway's neighbours | 0.806 | 0.951 | 1.03% | 0.72 |
| **and up to 1.2 of a relay's time is kept for commands** | 0.802 | 0.972 | 0.59% | 0.70 |
| seven other small sites, not tuned on: before | 0.814 | 0.935 | 2.02% | 0.64 |
| the same: after | 0.849 | 0.975 | 0.75% | 0.69 |

The last change by itself took priority 0 on four hard cuts of `works` from 0.83, 0.86, 0.89 and 0.52 to 0.99, 1.00, 0.97 and 0.56.
The first is kept since it is what senders now do. The old figure made a full gateway's slots look as if 30% of their frames would fail.

**The cost.** Readings give way. The worst case was a cut with two radios, whose share fell from 0.96 to 0.92.

## What failed

| tried | result |
|---|---|
| A slow route's time weighs up to four times as much | It also discounts weak links. Seven sites' priority 0 went from 0.863 to 0.851 |
| The tree's first routes pay a quarter for busy relays | 0.853 on the same sites, and 0.025 less of the share |
| A relay of many commands gets no second appointment, and the tree is not told | Priority 0 on the four hard cuts was 0.87, 0.96, 0.88 and 0.41 |
| Fewer first hops, so that more commands share a frame | Their relays are deaf for longer. Two skids with one radio and three slots missed 18% and 6% of their commands, for 13% and 4% |

## What is left

- Consecutive commands on one chain of relays meet each other. With long commands on six channels, a hop succeeds 0.5 to 0.7 of the time. The plan counts no collisions between a route's consecutive hops.
- Routes are chosen before windows, and so blind to collisions. On `skid`, some last hops are planned at 0.5.
- Plans still rest on the flows' lists, and not on measured rates. First-ring slots that are planned alike carry 3 to 10 messages a cycle.
