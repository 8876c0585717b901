# Grants

## Problem

A refused flow's sensor never heard of the refusal, and went on as if promised. A valve that suffered had no way to say so.
On a line of three hops, a bulky sensor that was never admitted left the valve beside it a promised share of 0.06 to 0.21
(`refused-flow-starves-valve`), and twenty sensors of priority 3 left it 0.07 to 0.54 (`priority-inversion`).

## Getting a flow's state to its sensor

Nothing led down to sensors: only valves offer routes.

| design | why or why not |
|---|---|
| on acknowledgements, in rotation | An acknowledgement is loaded before its frame comes, so it reaches a child at random. 430 flows and 40 children take about 17,000 of them, or a minute. Not built |
| every sensor offers a route, as valves do | Fourteen times the offers, which already crowd neighbour tables. Not built |
| **back along the way that the flow came** | Each relay notes the child of each flow's last message, in 6 bytes. Kept |

A parent often has no table entry for a child, and so neither its channel nor its clock. The channel costs 4 bits in every frame. The
frame is sealed for the parent's own life, which the child knows. Grants made control air on Marrowind's alarm 5.4 to 5.5%, against 5.1%.

A flow that is out needs air to show that it could return. So there are three standings: promised, on trial, and spare. Spare flows are shed at their
sources before any priority, go last in every queue, and are dropped by any node whose path is short of air.

## What the valve needed

Grants alone did nothing for `priority-inversion` (0.225 on seed 1), where every sensor is promised. Each row adds to the one above.
Figures are the valve's on-time share, as the mean of 20 seeds, or of 4 in the first two rows.

| change | refused flow | inversion |
|---|---|---|
| a node that carries commands calls its path dear when readings take over 45% of its time | 0.91 | 0.980 |
| the same at 30% | 0.94 | 0.986 |
| back at 45%, and a neighbour that has just been heard is busy, not a dead end | 0.966 | 0.990 |
| it pauses between its own frames of lesser readings (without the dear path: 0.906 and 0.972) | 0.975 | 0.991 |
| a way that has sent a command back still beats one with no signal | 0.985 | 0.991 |
| the valve's own node does all this too | 0.999 | 0.998 |

I spent four rounds tuning limits before tracing single tries, and the trace showed two plain faults. A busy relay was shunned for 1.5 s in favour of a link with
no signal. And the valve did not count as carrying commands, since its own are never queued.

A reserve that always applies is dear. With a limit of 40% and unconditional pauses, Marrowind's alarm fell from 0.995 to 0.986 and `works` 1 from 0.78 to 0.69.
With 50%, a steeper price, and pauses only from 30% on, they were 0.991 and 0.71, and `works` 1's valves rose from 0.85 to 0.93 and more. The sensors in
`priority-inversion` keep 0.45, where they had 0.98 at the valve's cost.

The long pause after spare frames first applied beside any command. A sensor of 200 readings a second that was waiting for its budget then had 0.89 to 0.97 on time,
beside a valve with 250 ms that had never suffered from it. It now applies only where commands pass with under 100 ms left, and that sensor has 0.99 again.

A heavy flow's trials cost the valve too. With full air for each, `refused-flow-starves-valve` was under 0.99 on 8 seeds of 20. With the trial of a flow that
asks for over 15% of a radio's time held in spare room, it is on 4. A spare pause of 20 or 50 frames, in place of 8, left 4 and 8 of 40 against 8, which is luck.
The rest is not the heavy flow's doing alone: without it, seeds 7, 9 and 26 give 0.85 to 0.88, and a third of all tries to devices find them on another channel.

Those seeds were lost to fades and to busy relays, and are cured in [commands-beside-a-backbone.md](commands-beside-a-backbone.md#a-valve-at-the-end-of-a-line).

## Stale grants

From outside, a sensor held `degraded` for over a minute in 5 of 25 runs. I did not trace those runs, and found two ways by reading. A gateway took a grant that it had sent to have arrived.
And if another gateway had told `degraded` meanwhile, its own last word, `admitted`, still looked right.

Repeating blindly would cost frames down, which contend. An answer rides up with a reading, so each grant is now answered by a report and repeated until then. That report
also settles what an outage cost ([allowance.md](allowance.md)). Control air on four short alarms was 12% before and after.
