# Lending idle appointments to commands

**The problem.** A plan keeps appointments for the declared alarm. On a relay with 20 sensors or more they left no clear window that holds a command, and a command that no bound fits could use no other.
So a marked valve got 0 of 400 commands in a mesh that carried 30 readings a second. The contract wants both things: a marked flow is carried when there is room, and it never costs an admitted flow its promise.

**How it was measured.** A simulated line of three hops, with 30 sensors at one reading a second and a `min_period_ms` of 50. Four freezes spend the valve's budget.
Each cell is over 12 seeds and the last 60 s: the share of commands that arrived, the sensors' promised share, and the sensors' marks.

| valve's period; sensors' D and q | 0.4.0 | A: lend unless readings lack one cycle | B: A, and a try in two cycles | C: B, graded by cycles in hand (kept) |
|---|---|---|---|---|
| 40 ms; 120 ms, 0.95 | 0, 1.00, 0 | 0.99, 0.98, 39 | 0.99, 0.98, 22 | 0.99, 0.99, 13 |
| 100 ms; 120 ms, 0.95 | 0, 1.00, 0 (6 seeds) | 1.00, 1.00, 0 (6 seeds) | | 1.00, 1.00, 1 |
| 100 ms; 100 ms, 0.95 | 0, 0.99, 14 | 0.89, 0.99, 3 | 0.89, 1.00, 11 | 0.34, 1.00, 9 |
| 100 ms; 120 ms, 0.99 | 0, 0.92, 78 | 0.82, 0.75, 76 | 0.82, 0.73, 88 | 0.08, 0.91, 103 |
| 100 ms; 250 ms, 0.99 | | | | 0.96, 1.00, 5 |

A and B took a fifth of the share of sensors at q = 0.99, which their bounds marked although hardly a reading missed. C weighs each passing reading by its chance of losing more cycles than it has, against its own 1 - q.
Where the sensors barely hold their promise with no command at all, C lends nothing, and the marked valve still starves. That is a mesh with no room.

**C was not enough.** A tester, a model, put six marked valves of priority 3 at 100 ms beside the sensors of the second row. Their share fell from 1.00 to between 0.55 and 0.97, and a valve of priority 0 was marked.
The limit on tries had let 60 commands a second through in shared frames, and the last relay passed each on by itself.

| then | the sensors' share on the seeds, of 12, on which the six stayed marked |
|---|---|
| D: in place of the limit on tries, a link draws lots for a dozen borrowing commands a second | 0.64 to 1.00, mean 0.93 |
| E: D, and a fourfold margin for readings of a higher priority than the valve (kept) | 0.99 to 1.00. Those six valves get nothing there, and a fifth of their commands beside readings with 250 ms |

With D, the valve of the first row gets 0.77 of its commands, and the sensors have 5 marks. On the other seeds some of the six were admitted again, which costs the sensors as much in 0.4.0.

**What is left.** A fast marked valve still brings an odd mark among 30 sensors. A relay is deaf to its leaves while it takes a command and passes it on, in a clear window too.

**Not built.**

- Pre-empting whenever a link has no clear window, as parcels do. In an alarm that takes full appointments.
- A window that covers only the tail of an appointment harms nobody, since a receiver listens only at the start. The sender would need the far end's starts in its plan, nothing ensures that such a window exists, and long commands fit none.
- A clear window for each valve in every plan. It would take 7% of a full relay's cycle in every alarm, for valves that are seldom marked.

**What it costs the main job.** `tools/compare_builds.py` on draws 61 and 62, which nothing was tuned on, with the valve's trial of [the other fix](bugs/sound-valve-was-refused-for-good.md):
the share moved by +0.13 ± 0.10 points over 30 runs, priority 0 by +0.12 ± 0.07, and loops by +1.7 ± 0.9. The worst case was a crash in the alarm, at -0.28 ± 0.54. No promise broke.
