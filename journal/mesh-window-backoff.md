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

Parcels, questions for a clock and tries of broken links back off too. Probes don't, since a bad hop must be found within 2 s.

**What it does not mend.** The pilot on one channel went from 0.00 to 0.14 with backoff for messages, and to 0.22 with the rest (means of three seeds; the first figure is one). Its plan gave 38 nearly idle links in earshot an appointment each, and new plans sent 150 long parcels a second.
