# Refused valves took the promise of an admitted one

Found by a review of f5a17a5, as the case `refused-commands-starve-valve`, and by the mesh tester, a model, with ten refused valves on a line of six.
A valve of priority 0 went from a share of 1.0 to 0.008 in the first, and to between 0.14 and 0.93 in the second.

## Causes

Spare messages went last in a queue, and that was all. But a frame also keeps its receiver busy, and so do its retries and its receipt.

1. Nothing bounded the air of spare commands or of those of a lower priority. Only a gateway held them back, and by a level that saw no jam further down.
2. They had vigils, took appointments' time, cancelled frames, and joined the promised command's frame, which doubled its length.
3. A valve booked appointments for the receipts of its declared period, even if it was refused. Those kept the promised commands waiting.
4. A full queue dropped a reading of priority 0 before any command or receipt.
5. A sensor that can never be admitted sent as if on trial until its grant came, which its own readings could keep from it.

## Fix

`Ration` gives lesser messages a share of each node's time, at every hop and for every try. docs/routing.md has the rules, which also answer causes 2 to 4.

| | the case, seeds under 0.99 | drawn plants with refused flows: mean share |
|---|---|---|
| before | 7 of 7, all under 0.05 | 0.83 on 40 |
| a ration of 8% and 15% | 19 of 20 | 0.95 on 40 |
| no vigils or appointments' time for lesser commands | 20 of 20 | 0.95 on 60 |
| they join no promised frame, and thinned valves book nothing | 0 of 40 | 0.96 on 60 |
| cause 5 | | 0.989 on 100 |
| a bulky refused sensor books nothing | 0 of 40 | 0.996 on 100 |

**Wrong guesses.** That the ration's size was what mattered. A quarter of it did pass the case, but five lesser commands a second could not explain the loss, and a trace of every try showed causes 2 and 3. With those gone, halving it gained nothing.
That a gateway can learn the promised priorities from readings: the last hop leaves priorities out, so all looked like 0. It takes them from the grants.
That any promise counts: a fast valve that was marked for a moment gave way to its own, and lost five commands in six.
That a refused sensor should always be rationed: one beside a gateway lost a fifth of its readings for nobody's sake.

## A fixed ration refused sound plants

A second reader, a model, compared it with f5a17a5 on lines of three devices that have room. Beside one easy sensor of priority 0, the added flows had these promised shares (8 seeds; their trials count).

| added | f5a17a5 | fixed ration | small only under strain |
|---|---|---|---|
| a valve of priority 1, every 20 ms | 0.98 | 0 | 0.98 |
| eight of them, every 100 ms | 0.93 | 0 | 0.93 |
| a sensor of 64 bytes every 15 ms | 0.98 | 0 | 0.94 |
| twelve valves of priority 1, beside a valve with D = 60 ms | 0.93 | | 0.75 |

So a ration is half of the time until a promise that ranks higher runs short of time at that node. Any node that then thins a lesser flow makes it fail, and the controller makes it spare.

| sign of strain in a command | the last row above | own flows beside priority 3, 80 drawn plants |
|---|---|---|
| always (the fixed ration) | | 0.994 |
| under 70 ms left | 0.39 | 0.982 |
| 15% of its time spent at one hop, with a ration of 45% | 0.52 | 0.988 |
| **20%** | 0.75 | 0.990 |
| 30% | 0.87 | 0.984 |

The differences in the last column are a plant or two. Spare commands always have the small ration: a larger one admitted no more heavy valves.

A busy gateway is always strained by something. The swarm's seed 40 then never readmitted valves of priority 2 that took a quarter of the time towards one neighbour, so a gateway's other branches get 30%.
On 48 drawn chains, grids and stars with one to eight radios and heavy flows of a lower priority, the own flows' mean share is 0.67 without a ration, 0.946 with 15% there, 0.931 with 30% and 0.934 with 50%.

Strain first lasted 20 s, so one slow reading got those valves marked on some draws. It now begins at 1 s and grows while it recurs.
Eight valves of priority 1 beside two tight flows went from 0.59 to 0.85, and the own flows on the drawn plants lost nothing (0.988 both ways).

In the pilot's failovers on 40 seeds, 98.0% (`herd`) and 96.3% (`crash-in-alarm`) are back in 5 s, and 98.1% and 96.6% with the ration switched off. The same seeds fail either way.

## Tests

The case on 20 seeds, `cases.test_lesser_flows`, `Ration.*` and `Queues.WhenFullDropLesserCommandsAndReceiptsBeforeAReading`.

## Cost

The promised share in `alarm`, and the valves'. Single runs of `works` vary by more than these differences.

| | before | with the ration |
|---|---|---|
| marrowind-1000, 8 radios, seed 1 | 0.9959, 1.0 | 0.9954, 1.0 |
| seed 2 | 0.9978, 0.9999 | 0.9967, 1.0 |
| 2 radios, seed 1 | 0.9945, 0.9999 | 0.9920, 0.9999 |
| seed 2 | 0.9979, 0.9998 | 0.9966, 0.9999 |
| `works` 2 | 0.965, 0.873 | 0.966, 0.917 |

A refused or marked flow that is fast loses messages beside a promise, even where the air would have sufficed. Valves of a lower priority than some admitted flow can have about 100 commands a second through one relay, and 30 while that flow is strained.

## K9

`refused-flow-starves-valve` had lost its valve's way for good on one seed in 100, before f5a17a5. It does so on none of seeds 1 to 300 now, so no test can show it. It was never traced, so I can't say which change cured it, or that it is gone.
K3-way-down-not-announced.md has a cause that looks alike.
