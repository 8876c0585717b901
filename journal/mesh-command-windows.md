# Sharing a radio's windows among commands

**The problem.** Gateways with two radios pre-empted up to 60 appointments a second on a third of `works`, so 12% of the frames to them failed.
Making commands wait longer had always cost priority 0.

**How it was measured.** A temporary trace followed every try and every command. Sites are cuts of two cells, or small sites whole, with 20 s of alarm after a cold start.
**Each figure is one run or the mean of a few.** Any change moves a cut's share by 0.03 and priority 0's by up to 0.1, and the rest of the mesh changed meanwhile, so compare only within a row.

## What the trace showed

| cause | evidence |
|---|---|
| A link that lost its first choice of window took any other | Each radio had one booking, so a second link could not wait for the next gap |
| Long routes have no slack | By the bound of that time, a command of 5 hops had 16 ms and one of 8 hops had 5. The rest of the way took 13 ms, or 29 at p99 |
| A command that no bound fits starves | It may not pre-empt, so one failure is followed by 20 to 30 ms without a try. That is most misses on a clean air |
| A relay that passes commands on is deaf | 4 to 12% of a gateway's tries meet that, and up to 25% under loss, where relays also retry what has arrived |
| A failed try paused spare commands for two cycles | Under even loss, a marked valve's spare commands were up to two thirds of all that were lost |

## The design

`forward/command_slots` lets each link reserve a window in turn. A command's risk grows exponentially as its slack runs out, and pre-empting has a fixed price.
So it waits for a gap until about 3 ms are left. Links go by Smith's rule: what a frame is likely to deliver, for the time that it takes with its wait.

| | before | after |
|---|---|---|
| `works` 4 and 2 and Marrowind, 2 radios: pre-emptions a second | 63, 58, 22 | 43, 36, 10 |
| their shares | 0.66, 0.72, 0.94 | 0.66, 0.78, 0.97 |
| their priority 0 | 0.95, 0.96, 1.00 | 0.90, 0.98, 1.00 |
| four skids that are lossy, overloaded or have one radio: commands missed | 11.3% | 9.0% |
| the first two cuts with 10 ms of slack added, as a ceiling: pre-emptions; commands missed | 68, 57; 1.0%, 0.2% | 40, 22; 0.2%, 0.2% |

The last row showed that a tighter bound was worth more than any rule for waiting. With it, those cuts pre-empt 28 and 16 times a second.

## What failed, and wrong guesses

| tried | result |
|---|---|
| Links in the order of their most urgent command | The skids' share fell by 0.03, since a saturated radio sat waiting for that link's window |
| A command that no bound fits goes ahead of those that have time, in two forms (the second is 6de4fc7c) | 8.7% missed for 9.0% on the skids, and 2.7% for 2.5% on five other sites |
| Waiting before a retry, until the relay has passed on what it may have got | Not built. After a failure, tries succeed 0.49 to 0.56 of the time whether they wait 2 ms or 7 |
| Closer clocks on links that carry commands | No gain beyond noise |
| Pre-empting windows that touch only one appointment | Frames to gateways succeeded 0.925 of the time either way, over eleven sites |
| Three gaps on one of two radios | Pre-emptions doubled. The cause was not traced |
| Windows for readings in a full gateway's gaps | 31% of their tries succeeded, since the first ring collides there. Six sites gained nothing |
| A price on overfilling a first-ring slot of 20 from half full, for 3 from 0.7 | Planned loads became even, and measured ones did not. Four sites lost 0.03, one of them its relays for commands |

## Commands that no bound fits now compete

A trace of lossy `skid` showed 4,880 commands lost of 81,000. Over a third had had no try at their gateway, whose one radio for commands was busy for about 85% of the time.
On a clean `skid`, one valve lost 40% in that way: its link lost every window to fuller frames, and then its commands no longer fitted and went last. Others were sent with 3 ms left for two hops.

The forwarding rule lets such a command have any room that no promised one needs for its own bound. So now:

- One that has time for 1.5 slots a hop competes by Smith's rule, as if its slack had just run out. If a link with fitting commands would then have no window in which they fit, the windows are shared in the old order.
- One that would be late even with no wait and no failure is not sent.

Each figure is one run of the whole alarm, on the same plan. The two changes were not measured apart.

| | share | priority 0 | promised commands that missed |
|---|---|---|---|
| `skid` 101 | 99.0 → 99.7 | 98.5 → 99.7 | 85 → 74 |
| lossy `skid` 101; 201 | 76.4 → 77.0; 66.1 → 69.6 | 75.9 → 82.7; 73.6 → 82.1 | 354 → 301; 385 → 350 |
| `any` 101; 111 | 96.8 → 96.7; 94.3 → 94.5 | 95.5 → 96.3; 99.7 → 100 | 37 → 29; 52 → 24 |
| lossy `any` 105; 106; 115 | 82.1 → 80.9; 72.2 → 72.1; 73.4 → 79.6 | 100 → 100; 90.4 → 89.7; 70.0 → 79.4 | 5 → 1; 47 → 47; 440 → 448 |
| **mean difference** | **+1.2 ± 0.9** | **+3.3 ± 1.5** | **-16 ± 7** |

Loops held moved by -1.7 ± 1.8 points. The table above has an earlier form of this, which gained little under the looser bound of that time.

## The cell of `works` 4 that lost its valves

GW-2 has seven relays in its first ring, and about a third as many usable neighbours as the best gateway. Readings make all of them busy for 40 to 87% of the cycle.
Its 35 valves are 4 to 8 hops away, and share two of those relays. Under loss each such relay needs two tries for a command, so it is seldom listening, and half of the gateway's frames fail.
In a separate run with no bound at all, the cut still loses 30% of its commands. So the cell lacks relays' time. Repeaters beside the gateway should cure that, and were not tried.

Dividing the plant by each gateway's neighbours, and not only its radios, moved readings but few valves, which are far from the borders.
Whole `works` 4 with loss went from 0.70 to 0.72 and its priority 0 from 0.74 to 0.78. `works` 2 without loss went from 0.93 to 0.92 and from 0.99 to 0.97. It was not kept (00c0708c).
[Keeping relays free for commands](mesh-command-routes.md) mended that cell on a clean air.
