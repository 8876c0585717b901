# Keeping heavy demand from spoiling a plan

**The problem.** Every queue served a valve of priority 0 first, and yet lesser flows cost it its promise on half the seeds of `priority-inversion`. A trace of each plan and try showed that the harm was done before they sent anything.

Figures are the seeds of 20 on which the valve fell under 0.99. Other parts changed between the rows that are set apart.

| added in turn | `priority-inversion` | `refused-flow-` | `refused-commands-starve-valve` |
|---|---|---|---|
| nothing | 11 | 1 | 4 |
| load moves no device to a link that fails over 0.3, for 1 | 11 | 0 | 1 |
| *in the next three, commands never waited for a clear window, and short deadlines weigh hops* | | | |
| a relay's slots leave its children time to send | 0 | | 17 (hops not weighed) |
| and leave a quarter of the cycle to commands | 0 | 0 | 0 |
| the same, with the limit of 1 on links again | 1 | 1 | 2 |
| *later, of 40 seeds* | 1 | 0 | 9 |
| a relay does not pause its plan to search while its way up works | 0 | 0 | 9 |
| windows are sized for a link's most urgent commands, not its longest | | | 0 |

The limit on links may cost `skid` about 0.02 (four draws, near the noise). A limit that applied only where most of 16 channels are weak did no better there, and was dropped.

**`hall`** lost 0.06 to shedding with its gateways a quarter full. One had six short slots a radio, each of which took one bulky reading. One or two runs of 30 s each:

| | share |
|---|---|
| before | 0.938 |
| no gateway counts as full | 0.958 |
| relays' slots twice as long | 0.950 |
| a sixth slot ten times as dear, with the limit on links and [proven flows](mesh-marks.md) (kept) | 0.991, 0.992 |

That price may be why a neck on `any` 2 now has one slot where it needs two: the site fell from 0.98 to 0.91 over these changes, and the cause was not isolated.

**`priority0-overload`.** A sensor needs 2.2 slots, and fair shares gave most of them two. Means of four seeds, but for the second row:

| | share |
|---|---|
| before | 0.32 |
| with the changes above (one seed) | 0.40 |
| slots that hold only part of a bulky flow count for nothing | 0.48 |
| an overloaded gateway spares one radio, not two | 0.49 to 0.51 |
| slots are no longer than their whole messages, so the last can be placed | 0.52 |

A flow that may never miss is never admitted, so it is planned a way and no room. That alone took a refused sensor's cost on three channels from 0.024 to 0.
