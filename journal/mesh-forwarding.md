# Forwarding by a bound on the planned mesh

**The problem.** A promised message may go only where a true probability bound fits its time left, and the rest only in room that would be wasted. No prototype obeyed that rule in its headline figures. The risk is a trap: a bound that is too high makes messages go last, which makes them slow, which raises the bound.

**How it was measured.** The data plane ran under the real ends, gateways and controller, with its plan, time and grants handed to it. Alarms began at 25 s and lasted 20 s. Each figure is one run, on site seed 4; `works` and `marrowind-1000` had two radios. Runs of `skid` and `works` differ by about 0.03 for any small change, and the scheduler changed in between, so compare only within a row.

**The design.** The plan gives each slot's time to a gateway. Each hop measures its excess over that: mean, variance, ln E exp(theta X) and drops. Acknowledgements carry the sums, and the present queues. A slot's bound is its planned arrival, the queues, and the lesser of Cantelli and Chernoff at the message's q. Commands have the same for each valve.

| change | case | share before | after |
|---|---|---|---|
| Leave out of the statistics what a message waits by choice; round news to the nearest, not up; take the wait for a slot at its longest where that beats its variance. Receipts were bundled in the same step | `marrowind-1000` | 0.918 | 0.996 |
| the same | `skid` | 0.45 | 0.63 |
| A gateway fills the time before a command's window with a lesser frame | `skid`, on time | 0.939 | 0.951 |
| A message keeps its claim on a hop through its retries, and a command's wait for a cheaper window is no sample | `works`, priority 0 | 0.54 | 0.69 |
| the same, with the rationing of news | `marrowind-1000`, priority 0 | 0.974 | 0.999 |
| Waits for room leave the statistics, and go in the queue term with the best priority that had to wait | a test with an overload of priority 3: priority 1 on time | 0.996 | 1 |
| A fast flow's verdict is bad only if half its messages would be late | `works` | 0.59 | 0.72 |
| Preempting costs a full gateway 8 ms of waiting, not 25 | `works`: share, priority 0 | 0.72, 0.65 | 0.69, 0.75 |

**What went wrong first.**
- Slow readings give way to fast ones for cycles, quite safely. Counted as delay, they made a 4-hop path's deviation 9.3 ms. It is 2.9 ms without them.
- Rounding each figure up by 7% at every hop compounds.
- The rule was first checked anew at each try. A command that had failed once no longer fitted, lost the right to preempt, and waited a cycle. That delay went into the bound, so the next did not fit at all: deviations of 15 to 20 ms on hops that need 3. A bound allows for retries, so it holds only if they are served.
- A flow with a bad verdict sends spare readings, which have whole serials and single tags: 113 bits for about 65. A busy first-ring relay so became an overloaded one, and stayed so. Each message is checked at each hop anyway, and a fast flow's trial proves its path, so the verdict is now left to slow flows. The reported bound is the true one for all.
- Shedding took an outage for an overload, and kept flows out for a minute after it. Now a relay that is cut off sheds nothing.

**Not taken.** Letting a promised reading that no bound fits go ahead of messages that can wait gave 0.82 for 0.75 on `works`. It is not room that would be wasted, so it breaks the rule as stated. Spilling through rescue windows, keeping commands off the detour until the first way breaks, and breaking links after six failures made no difference beyond noise.

**What binds.** On `works` with two radios, the first ring: a full frame holds 10.3 messages of the real mix, and the busiest relays were offered 350 to 430 readings a second where a slot carries about 270. On `skid`, collisions: command windows succeeded 79% of the time, and the prototype's 93%.
Moments are loose for deep paths. With 0.6% of tries failing, eight hops get a bound near 125 ms, where the true 95% quantile is near 85 (worked out, not measured).

**Not built.** Commands are not shed by rank. A full gateway sends them by priority, and the controller's marks choose the victims.

**Retries ask again.** Keeping a claim on a hop through retries broke the rule as stated, so a reading that no longer fits now goes last, as a command does.
Its cost was measured only together with a change to the tree: see [the first ring](mesh-first-ring.md).
