# Who plans, and how plans reach the devices

**The problem.** Gateways must turn reports that arrive at any of them into plans that fit together, and get each device its part, with no consensus and with any gateway dying at any time.

## Who decides

| option | why, or why not |
|---|---|
| Each gateway divides the plant itself | Their copies of the survey differ while reports are arriving, so two may claim a device, or none. A device that changes cells also needs both cells to switch at one instant |
| One gateway makes every plan | The simplest. But Marrowind's six cells are charged 1.3 s each, and a complex has sixty |
| **The first ready gateway divides and issues; each region's own gateway computes** | Chosen. An order holds all its inputs, so the computing gateway keeps no state and its copy of the survey does not matter |

Every gateway holds the survey and all parts. The higher version wins, for the layout and for each node's part, so the next gateway carries on from what it has. Two that both take themselves for the first cost only share.
The first two options were not built.

## Delivery

- A part goes in sealed pieces, relays first, and is repeated until the device confirms it. The prototype had no confirmations, and relied on asks. That is enough for a first plan, but a device that misses a second one believes that it has a plan.
- The start is set when the plan is issued, from the number of pieces. A plan that started as it arrived would put flows on trial while their paths were half built.
- A seal holds the epoch and the sending time, so a recording is dead after 65 s. Without that, a restarted device could be given an old plan, and the hop key that a revoked device knows. It does not close that: see [the review](review-of-the-planned-link-layer.md).

One cold start each, in seconds of network time:

| site | devices | planning begins | issued | all have confirmed | starts |
|---|---|---|---|---|---|
| Marrowind, 2 radios | 2,580 | 26.9 | 28.9 | 36.9 | 40.3 |
| `hall` 1 | 448 | 10.0 | 11.7 | 14.9 | 16.7 |
| `skid` 1 | 390 | 8.7 | 10.6 | 14.6 | 15.0 |
| `any` 4, 1 radio | 435 | 13.6 | 15.5 | **24.3** | 23.2 |
| `any` 7, 1 radio | 390 | 11.1 | 13.8 | **54 never did** | 22.6 |

## Wrong guesses

- **That a link between gateways shows a death.** It goes down only when it is reset, so nothing was planned after a power cut. Gateways now tell their status every 100 ms.
- **That a node always listens on its home channel.** Each of its windows drops the frame that it is receiving there. A valve's windows are 2.75 ms apart and a piece takes 3.3 ms, so 10 tries of 13 failed on a perfect link.
- **That a suspect relay's links could all be marked alike.** The broken link then looked no worse than the others, and the next plan kept it. A broken link now counts as worse than a doubtful one.
- **That a broken link is a fault of the plan.** When half a plant restarted, its neighbours' reports brought a new plan for every region within 0.1 s of the first ask. A restart now explains a broken link.
- **That a whole plan for a region was a safe last resort.** On `hall`, `skid` and `yard` (layout 4, 2 radios) a few broken links brought a new plan every 11 s. About 50 of 400 devices had it by its start, so each broke more links than the last.
  Shares fell from 0.94, 0.70 and 0.98 to 0.01, 0.00 and 0.34. Only regions of up to 40 devices a gateway are now planned again for a link.
- **That a second plan only needed more time.** With four times the lead, and retries kept to the way in force, 125 of 448, 70 of 390 and 386 of 761 devices confirmed the plan that followed a gateway's death in the alarm (`lost-gateway`, layout 1).
  Shares were 0.46, 0.29 and 0.54. A start that is fixed beforehand turns a slow delivery into a collapse.

## A second plan for a large region failed

With knocks ([mesh-survey-and-parcels.md](mesh-survey-and-parcels.md)), a cell of a 5 by 5 grid moves on 18 seeds of 20 after its gateway's death, where it did on 10.
`hall` 4 does not recover. It has two radios a gateway, Wi-Fi on three of its seven channels, and 435 devices. One gateway of three dies in the alarm, and the new plan starts 21 s after it is issued.
Each row is one run, with a full radio's contention slower than on main:

| | had the plan by its start | share in the next 20 s |
|---|---|---|
| as it is | 195 | 0.04, from 0.28 before the start |
| pieces of 64 bytes in place of 108 | 113 | 0.04 |
| contention with no pacing | 206 | 0.11 |
| a device that is cut off pauses its plan, to leave the air quiet | 195 | 0.04 |
| no alarm | 288 | 0.12 |
| eight radios a gateway | 234 | 0.16 |

With no alarm, about 15 devices a second got their part until the start, and about one a second after it. So delivery was on course, and the fixed start ended it. None of these changes was kept.
What replaced the fixed start is in [mesh-changing-plans.md](mesh-changing-plans.md) and [mesh-standby-plans.md](mesh-standby-plans.md).

## Details that the manual leaves out

- Because the plan spreads the load, devices can't all rush to one parent that looks best.
- A node that lost frames during the survey reports when it hears well again, and the next plan uses its links.
- If two gateways can't reach each other for a second, the others pass their planning messages on.
