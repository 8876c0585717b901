# Refused and lesser flows cost admitted ones their promise

Open. Found by a review of f5a17a5, as the case `refused-commands-starve-valve`, and by the mesh tester, a model: with ten refused valves, with eight dead ones, and with one refused sensor on a narrow band.
On drawn lines of three to six devices, refused flows leave the others a mean share of 0.83, and flows of priority 3 leave them 0.87.

## Causes

Spare messages go last in a queue, and that is all. But a frame also keeps its receiver busy, and so do its retries and its receipt.

1. Nothing bounds the air of spare commands, or of those of a lower priority. A command that can't arrive is tried until its D is over.
2. Such commands have vigils, take appointments' time, cancel frames, and join a promised command's frame, which can double its length.
3. A valve books appointments for the receipts of its declared period, even if it is refused. Those keep promised commands waiting.
4. A full queue drops a reading of priority 0 before any command or receipt.
5. A level from lateness passes through the empty priorities before a spare flow has heard of it.
6. A trial is served like a promise, however heavy a valve is and however many flows are on trial.

## What was tried

A ration: beside a promise, spare messages get 8% of each node's time and commands of a lower priority 15%, retries included. With it went cures for causes 2 to 5, and for single heavy valves.

| | before | with the ration |
|---|---|---|
| the case, seeds under 0.99 | 7 of 7 | 0 of 40 |
| mean share beside refused flows, on drawn plants | 0.83 | 0.996 |
| beside flows of priority 3 | 0.87 | 0.993 |
| marrowind-1000's `alarm`, 8 radios, two seeds | 0.9959, 0.9978 | 0.9954, 0.9967 |
| 2 radios | 0.9945, 0.9979 | 0.9920, 0.9966 |
| `works` 2, one run | 0.965 | 0.966 |
| `herd`, back in 5 s: seeds 6 to 15, and 16 to 25 | 94.0%, 95.7% | 93.2%, 94.9% |
| `crash-in-alarm`, likewise | 99.1%, 91.9% | 99.6%, 91.9% |

**It is not in the product,** because `failover.herd` and `failover.crash-in-alarm` then get 94.3% and 94.4% on their seeds 1 to 5, and ask for 95%. In the first that is one more flow of 70.
Both tests pass by the luck of their seeds, as the table shows, so [the failover](bug-herd-way-out-unknown.md) must be made better first.

The ration's size mattered less than I guessed. A quarter of it passed the case, but a trace of every try showed causes 2 and 3, and with those gone halving it gained nothing.

**Priority 2 against 3.** Behind an appointment lateness counts a tenth, so shedding begins long after the controller has marked. A second level that took lateness in full, and stopped only lower priorities, was undone.
It shed sound flows in the fades after a failover, and on `works` 2 it took priority 3 from 0.995 to 0.914 and gained priority 2 nothing.

## Tests

`cases.test_lesser_flows`, all expected to fail.
