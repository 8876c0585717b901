# Backing off from receive windows

**The problem.** As `hall`'s overload began, its valves were 0.55 on time, though no command waited behind a reading. A trace of each try showed a congestion collapse: every failure brought a retry in the next window, on any link.

| tries a second, and their success, in the second second | without backoff | with |
|---|---|---|
| windows, by devices that have an appointment | 7,450 at 0.17 | 2,310 at 0.35 |
| windows, by the others | 5,400 at 0.32 | 2,120 at 0.65 |
| appointments to gateways | 710 at 0.54 | 765 at 0.72 |
| commands between devices | 449 at 0.26 | 322 at 0.48 |
| the alarm's share, and priority 0's | 0.21, 0.76 | 0.31, 0.96 |

One run each. Levels of [shedding](mesh-shedding.md) were made quicker in the same step.

**Options.**
- *A hard allowance,* in which three successes pay for a failure. It gave the figures above, but cut a lone device off for 300 ms at a time when its link succeeded two times in three. Behind a dead relay, 0.56 of its readings were on time, for 1.0 before. A separate allowance for rescue links did not help.
- *An exponential pause* (kept), which begins when under half of the tries succeed, or under 85% for a device that could wait for its appointment. Lesser classes pause sooner, for up to 16 cycles. Priority 0, loops and proofs of life pause for two at most. `hall` had 0.33 and 0.97.

Parcels, questions for a clock and tries of broken links back off too. Probes don't, since a bad hop must be found within 2 s. They now [keep to good slots](mesh-even-loss.md#probes).

**What it does not mend.** The pilot on one channel went from 0.00 to 0.14 with backoff for messages, and to 0.22 with the rest (means of three seeds; the first figure is one). Its plan gave 38 nearly idle links in earshot an appointment each, and new plans sent 150 long parcels a second.

## Narrow bands

`colliding-cells` (52 devices, three channels) ran at 700 tries a second, and on some seeds jumped to 2,200 at a success of 0.35. One link lost for 1.3 s brought a patch and a whole plan. Their long parcels spoiled frames, and retries and probes did the rest.

| each alone | seeds of 20 that lost a flow | mean share |
|---|---|---|
| before | 4 to 7 | 0.95 |
| probes back off (would slow the finding of a bad hop) | 5 | 0.985 |
| parcels back off sooner | 3 | 0.990 |
| pauses begin two failures sooner (kept under five channels) | 2 | 1.000 |
| no windows for retries (kept) | 2 | 0.996 |
| both, and over 12 devices a channel is no small region (kept) | 1 | 1.000 |

The wrong guess was that the crowd's own frames passed for noise and brought the plans.

One later failure had no drop at all. Two senders with one pace and one slot had the same sequence number, and one took the other's bare acknowledgement. Each sender now counts in a stride of its own, so that can't go on. A single false acknowledgement still can happen.

**One channel** went from 0.47 to between 0.86 and 0.94 (means of four seeds). Planning the pilot as one region gave 0.10 of that. Contention, at bb34710, has 0.998 with a third of the frames.

**`hall`'s overload** still begins with 9,900 tries a second, and loses its loops then. Pausing lesser classes two failures sooner on every band held 22 loops of 32 for 16, over four seeds, at the same share. It was not tried on large or lossy sites, and so not kept.
