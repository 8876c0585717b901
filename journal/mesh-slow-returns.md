# Why flows are not back a minute after faults

**The problem.** The swarm failed 10 of the 600 seeds from 3,100,001: eight as `not_readmitted` and two as `stuck`. The goal was none in 4,000. It is not met.
A build with about half of the fixes below, and with both options that were not kept, failed 7 of 184 seeds from 3,200,001. The rate with all the fixes is not measured, so no gain in it is shown.

## The causes

A model traced those ten, four seeds that were known, and six that failed later. For each it printed the flow's path, plan and survey beside a calm run's.

| cause | seeds | state |
|---|---|---|
| The flow barely fits. The first plan suits it, and a later one from as good a survey does not | 3100009, 3100255, 3100275, 3100558 | open |
| A marked flow finds no room beside heavy ones | 830453, 3100262, 3200102, 3200155 | open |
| [A fault during the survey](bugs/faults-in-the-survey-shape-every-plan.md) | 830154, 3100238, 1000033 | fixed, unless the device restarts |
| Whole plans take 25 s to deliver, or keep replacing each other, in a deep or overloaded plant | 16, 1000166 | open |
| [A collapsed plan chokes the next](bugs/collapsed-plan-chokes-its-successor.md) | 24 | fixed |
| [Network time changes its rate](bugs/network-time-changes-its-rate.md) | 3100194, 3100526 | devices follow sooner |
| [Gateways keep the epoch and lose the plans](bugs/gateways-keep-the-epoch-and-lose-the-plans.md) | 3200080 | fixed |
| [A new hop key shuts newcomers out](bugs/new-hop-key-shuts-newcomers-out.md) | 3100005 | fixed |
| [Bundled receipts keep a fast valve from its trial](bugs/bundled-receipts-keep-a-valve-from-its-trial.md) | 3200045 | fixed |
| [The plan underrates a path, and the flow has lost its proof](bugs/lost-proof-keeps-a-slow-sensor-out.md) | 5990 | the proof comes back; the bound is still too high |
| A device misses the survey, no gateway has an old one, and the first plan rests on the three links of its asks | 3100319 | open |

A seed stands for its failure only at the commit where it was traced.

## Tried, and not kept

- **An urgent whole plan when a quarter of a small region's flows are marked.** In two bad seeds of the crash of a loaded relay, the share on time went from 0.31 and 0.55 to 0.16 and 0.50. The pace is not what limits delivery there: all parts share links of two windows.
- **Whole plans at most 48 s apart while any flow is marked.** It cured no seed, and the overloaded plant of seed 16 got eight plans in two calm minutes.

## A second count, and fixes that were undone

At 6e4052f7, 12 of the 300 seeds from 3,300,001 fail. A model traced eleven, and some other open bugs. All these causes are open.

| cause | shown by |
|---|---|
| A whole plan that a gateway's outage voids is never made again | 3300006, 3300251, 3300287 |
| A plan that waits behind patches counts as stalled, and starts undelivered | 3300141 |
| Plans go round noise for minutes after its end | 3300180, which has another cause too |
| A busy gateway takes 55 s to deliver a plan to 24 devices | 3300073 |
| Plans keep replacing each other in an overloaded plant | 3300053, 3300114, 3300296 |
| A newcomer calls too seldom, and a noise scan makes it miss answers | the [unused repeater](bugs/added-repeater-is-never-used.md) |

The commit "Keep owed plans, and let new repeaters find weak devices" has fixes, tests and journal entries for all but the fifth, and what was tried for the crash of a loaded relay.
It was undone because seed 6657 then leaves a flow with D = 30 ms as `path_too_slow`. An early form failed 9 of the same 300 seeds, which is no clear gain. Its scoreboard was not run.

## A third count

At 7e574e26, 48 of the 1,193 seeds from 2,000,001 fail in this way, or one in 25. Seven of them are `stuck`. One more seed showed [a loss that history hid](bugs/slow-new-disks-hide-a-loss.md), and none broke any other rule.
The 48 were not traced. The first ten fail alike at 1f756eb5, before [heavy marked sensors sent again](bugs/heavy-marked-sensor-stays-shed.md).

| failure | the flow's cause, with the number of seeds |
|---|---|
| `not_readmitted` alone | `path_too_slow` 18, `busy_relay` 6, `missing` 4, `device_silent` 3, `no_route` 3, `budget_spent` 2, `on_trial` 2, `shed` 2, `weak_link` 1 |
| `stuck` | `budget_spent` 3, `never_heard` 1, `other_controller` 1, `path_too_slow` 1, `shed` 1 |

## What is left

- The planner goes on without an appointment that it has allotted and can't place. In seed 1000063 that halves a relay's room.
- The planner does not know which flows its last plan held. Keeping a plan that worked, across epochs too, would remove the commonest cause. Planning by bounds [did not](mesh-after-faults.md#what-failed).
- A flow with q = 0.999 and 120 ms seldom fits even one hop, since Chernoff's bound at the mesh's fixed theta adds 114 ms. In seed 3100255 every reading was on time.
- After the crash of a loaded relay, some children bridge the loss and put off their report, although the bridge sheds their flows. Those that do report are patched onto a relay with one appointment. The whole plan that would end this takes 14 s to deliver, and each further patch voids it.

## A fourth count

At d484781b, 17 of the seeds 1 to 400 fail so, and none breaks another rule. As `not_readmitted`: `no_route` 4, `busy_relay` 3, `on_trial` 2, `path_too_slow` 2, `weak_link` 2, `missing` 1 and `shed` 1. As `stuck`: `budget_spent` 1 and `shed` 1.

Seeds 34 and 45 have valves whose budgets were lost with the disks, and whose spare commands expire in the mesh. **A wrong guess:** that some link has no clear window that is long enough, since a spare command never pre-empts.
An exception for that case changed nothing in four of the failing seeds, played on a later build, and was dropped. The cause is still open.

## At 0.4.0

On the source of 68730fd0, 779 of the 1,000 new seeds from 540,001 were played before time ran out. None broke one of the four promises. In 25, a flow is not back, and those were not traced.
One more, 540536, has [a fail-safe action out of its place](fail-safe-reports.md#what-is-left) in history.

| failure | the flow's cause, with the number of seeds |
|---|---|
| `not_readmitted` alone | `path_too_slow` 8, `device_silent` 5, `busy_relay` 4, `missing` 1, `weak_link` 1, `shed` 1 |
| `stuck` | `budget_spent` 3, `shed` 2 |

With [the 999 from 550,001](mesh-recovery-rooflines.md), that is 53 of 1,778, or one in 34, and 16 of them are `stuck`.
