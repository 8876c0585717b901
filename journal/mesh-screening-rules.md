# Screening many rules of forwarding at once

**The problem.** [Earlier trials](mesh-small-plants.md#tried-in-vain) of single rules had standard errors of 0.4 to 1.5 points, and most gains that are left are smaller. So none could be told from chance.

`ledger.py` showed no single cause to go for. These are points of all messages in one run each, at 0c33504d, by the cause that began a flow's spell out of `admitted`:

| | share | promised and missed | out for misses or a weak link | shed | never admitted |
|---|---|---|---|---|---|
| `skid` 101, a tenth lost | 76.2 | 1.6 | 12.4 | 3.2 | 5.9 |
| `hall` 101, a tenth lost | 87.6 | 0.8 | 7.5 | 3.4 | 0.4 |
| `any` 102 | 76.2 | 1.5 | 10.2 | 4.3 | 6.0 |
| `any` 110 | 63.8 | 2.2 | 11.5 | 12.4 | 8.4 |
| `hall` 101, `overload` | 46.2 | 2.4 | 15.8 | 32.3 | 1.3 |

## The method

A temporary build ran a site to 36 s and then forked, so all runs of a site had the same plan. Each fork had a random half of the rules switched on, and the next had the other half.
Alarms began at 45 s and lasted 20 s. A regression with a term for each site then gives every rule's own effect from all the runs.
The first screen had 176 runs on 17 small sites, and the second 171 on 18: lossy, overloaded or of `any`. The build is the commit "Screen thirty rules of forwarding at once, in forks of one run", as it stood for the second screen.

Effects are in points of share. **The standard error is about 0.33 in the first screen and 0.39 in the second.** Of so many figures, two or three pass two standard errors by chance.

| rule | first | second | |
|---|---|---|---|
| Full power after one failure, not two; after four | -0.3 | +0.8 | kept |
| Backoff from windows is judged against the link's usual loss | +0.5 | +0.7 | kept |
| A relay's command keeps 8 ms in hand before it pre-empts, not 20 | +0.9 | +0.5 | taken back |
| Lesser classes back off two failures sooner; all do two later | -0.9 | 0.0 | |
| Backoff from overflow windows begins at a success of 0.65, not 0.85 | | +0.2 | |
| Retries take windows on crowded hops too | +0.7 | -0.1 | |
| Four windows a cycle for overflow, not two; any number | +0.2 | +0.2 | |
| Ranks in excess may take windows | 0.0 | +0.3 | |
| Any backlog may take windows | | -0.8 | |
| A reading that was left behind takes a window as a retry does | | -0.3 | |
| Every link counts its windows as room; as ample | -0.1; +0.3 | | |
| A retry keeps one cycle in hand, not three; may wait where windows are ample | +0.2; +0.2 | | |
| A reading gives way with no cycle in hand | -0.3 | | |
| What the plan makes late is not sent; is urgent if only just | -0.7 | -0.1 | |
| A reading that has probably arrived gives way | -0.4 | -0.4 | |
| Receipts and proofs are overdue after 12 cycles, not 6; after 3 | -0.4 | -0.3 | |
| A try costs 1 cycle, not 0.36; 0.15 | -0.9 | -0.2 | |
| Overflow needs a window with a chance of 0.6, not 0.3; 0.15 | -0.5 | -0.4 | |
| A detour costs 0.4, not 0.1 | -0.4 | | |
| An appointment rests until it is 0.7 full, not 0.4 | +0.3 | | |
| Hops fill 99%, not 92% | 0.0 | | |
| Lateness takes 10% of a hop at most; what is shed is forgotten in 1 s; both | +0.4; +0.3 | -0.3, and priority 0 -1.3 | |
| Ranks in excess may lose 10% before they are shed, not 2% | -0.5 | | |
| Capacity is learnt from appointments alone | -0.2 | | |
| A command's risk is weighed by the chance that it has not arrived | +0.1 | | |
| A relay counts as busy after one unanswered command | +0.2 | +0.1 | |
| A command that no bound fits competes with one slot a hop left, not 1.5; always | +0.5 | -0.3 | |
| A gateway's command keeps 8 ms in hand, not 3 | +0.1 | +0.1 | |
| A busy relay listens with a chance of 0.1, not 0.3; a failure costs 8 ms, not 3.5 | -0.3; +0.4 | | |

Where a row has two forms and two screens, the first form is the first screen's. **So the constants of forwarding are at a flat optimum.** Most steps in either direction lose a little.
Backing off sooner had been [the hope for `hall`'s loops](mesh-window-backoff.md#narrow-bands), and over all these sites it held none more (+0.3 ± 1.4).

## What was built

Three rules pointed the same way in both screens. The first two took even loss for something else, as [the rules before them](mesh-even-loss.md) had.

- **Power.** With a tenth of all frames lost, two failures in a row come once in 28 tries, and each brought a loud frame that spoiled the slots planned beside it. Full power now begins with the last try before the link would break. On a good link that is after two failures, as before.
- **Backoff.** Such a link succeeds 0.81 of the time at best, and paused below 0.85. The usual loss now counts on every link that has appointments, which replaces a separate average. The screens applied it to leaves too. They keep the old rule, since their usual loss is partly their crowd's.
- **A relay's slack** is a fitted constant. At 20 ms, a third of a usual command's deadline, relays pre-empt their children's frames for commands that could often have waited.

The first two are not exactly the forms that were screened. All three were then run together against 0c33504d, cold, on layouts of the unused draw 64, one run each. No run broke a promise.

| layouts | share before | share | on time | priority 0 | loops held |
|---|---|---|---|---|---|
| 9 of `hall`, a tenth lost | 83 | +3.0 ± 0.9 | +0.6 ± 0.3 | -0.3 ± 0.3 | 0.0 ± 3.6 |
| 9 of `skid`, a tenth lost | 81 | **-1.0 ± 1.8** | -0.5 ± 0.8 | **-1.6 ± 1.4** | -0.7 ± 4.4 |
| 9 of `rack` and `yard`, a tenth lost | 96 | -0.3 ± 0.4 | 0.0 ± 0.1 | -0.6 ± 0.6 | +1.1 ± 2.2 |
| 18 of `any`, a tenth lost | 64 | +1.2 ± 0.6 | +1.1 ± 0.6 | +1.5 ± 0.8 | -0.2 ± 3.8 |
| 18 of `any` | 90 | +0.5 ± 0.4 | +0.4 ± 0.2 | +1.4 ± 1.0 | +1.8 ± 2.3 |
| 9 of `hall`, `overload` | 42 | +1.2 ± 0.6 | +0.5 ± 0.3 | +0.6 ± 0.4 | +16.7 ± 7.8 |
| 9 of `skid`, `overload` | 47 | +4.7 ± 1.2 | +3.1 ± 0.8 | +4.7 ± 2.0 | +2.6 ± 4.0 |
| **all 81** | 73 | **+1.2 ± 0.35** | +0.7 ± 0.2 | +1.0 ± 0.4 | +2.5 ± 1.6 |

The first 36 layouts gave +1.2 ± 0.6, which was too near the noise, so 45 more were run with the same code. The worst run was a lossy `skid`, from 81.8 to 71.4.
The wrong guess was that lossy sites would gain most. Overloaded ones do, where collisions are the usual loss.

**Elsewhere it gains nothing.** Two layouts of `works`, each with two radios and under loss, moved by +0.1 ± 0.4, and their priority 0 by +1.9 ± 0.9.
A tester, a model, drew 36 lightly loaded plants of 80 devices, with obstructions, dead relays, splits and a gateway's death. They lost 0.7 ± 0.4, and up to 7. The next 36 gained 0.1 ± 0.2, with the old slack or the new.

## The slack was taken back

With all three rules the gate of `priority-inversion` failed: a valve behind readings of priority 3 fell under 0.99 on 10 seeds of 252. Its commands now waited for those readings' slots. These are seeds 1 to 108:

| | seeds under 0.99 | commands missed in a run | the valve's p99, ms |
|---|---|---|---|
| 0c33504d | 2 | 0.44 ± 0.11 | 36.3 |
| all three rules | 4 | 0.64 ± 0.13 | 43.2 |
| with the old slack | 2 | 0.55 ± 0.12 | 36.2 |

Only the delay is beyond the noise, but it shows that the rule makes priority 0 pay for lesser flows. So "Give relays' commands their slack back" undid it, and the gate passes. A slack that follows the rank of the readings that a command would spoil was not tried.

The same 81 layouts with **the two rules that are kept**, which were not run apart:

| layouts | share | on time | priority 0 | loops held |
|---|---|---|---|---|
| 45 with a tenth lost | +0.2 ± 0.4 | -0.2 ± 0.2 | 0.0 ± 0.5 | +0.6 ± 1.7 |
| 18 of `any` | +1.1 ± 0.5 | +0.6 ± 0.3 | +0.6 ± 0.4 | +3.1 ± 2.1 |
| 18 overloaded | +1.9 ± 0.7 | +1.3 ± 0.6 | +1.2 ± 1.1 | +5.5 ± 4.0 |
| **all 81** | **+0.8 ± 0.3** | +0.3 ± 0.2 | +0.4 ± 0.4 | +2.2 ± 1.4 |

The worst run lost 5.3. So neither the gain under loss nor that in `hall`'s loops (+8 ± 8) is shown for the product as it is.
