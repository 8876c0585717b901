# One way back into the mesh

**The problem.** A device that had a part was never surveyed or placed again. Repairs knew a list of events, each of which needed something of the old plan: a broken link to report, the old survey, the old region.
Testers stranded sound devices in five ways, each for as long as they watched.

## The design

| step | who | what |
|---|---|---|
| lost | `Member` | Its plan has led nowhere for 8 s, or it has asked for a part for as long, or its parent has been silent for 16 s |
| search | `Joining` | It calls on every channel, and keeps its plan meanwhile |
| plea | `Member` | A small report names two neighbours that it has just heard. Each plea names others |
| request | `Strays` | A gateway answers through those neighbours, and through other strays if need be |
| fresh start | both | The device drops its parts and its neighbours, probes, and sends its survey in parcels that fit planned slots |
| placing | `Repairs` | It joins the region through which it is reached, by a patch of each region. Links that the survey lacks count as lost |
| undoing | `Strays` | Those links count again when the device finds its lost parent mended, or a neighbour restarts or names it |

A device gives its plan up only for a request, which proves that another way exists. So an outage of all gateways, or an obstacle, costs no plan.
Gateways send no request while a large region has a plan on its way or many links are breaking, and let eight devices probe at a time.

| option | why not |
|---|---|
| a device drops its plan after a time | every long outage would end with all parts to deliver again |
| a device surveys unasked | half a hall that restarts waits 15 s for its parts, and would all probe |
| parcels record their route | it takes two bytes a hop from parcels that must fit 40 |
| new regions for each stray | whole plans for two regions, and they wait 12 s for the dead relay's confirmation |

## What the first version missed

It passed the orphan's, the restarted and the moved device's stories on 8 seeds of 8, and the deaf gateway's on none. No report left that cell.

| cause | change |
|---|---|
| Neighbours that are cut off together vouch for each other's ranks | On a stamp from after the fault, a device forgets the ranks that came with older ones |
| Nobody sweeps while others do, although only one may be in earshot of a way out | Each has its turn, at half a second for each node in earshot |
| An idle repeater never tried its rescue link, and so trusted it | It tries its other ways once its parent has failed, and its parent once that calls all |
| Two orphans took each other for rescuers | With no parent and no new stamp for 8 s, a device counts as a dead end |
| Whole plans went through a dead relay, of whose links only some were reported lost | All its links are lost once it has been unheard for 10 s and ignores its part |
| A node without a rank acknowledged probes and did not answer, which made its links look dead for good | It answers. A stray's survey also overrules the far ends' |
| Ranks still took over a minute to count up past a weak way out | A device that has lost its way sends parcels that circle to the neighbour that brought its newest stamp |

The stories passed on 15 seeds of 15 before the last row. That row took the tester's deaf gateway, simulated, from 16 seeds of 18 to 40 of 40.

## Tried, and not kept

- **Telling a returned gateway's notice along its own tree,** also to devices that never got the standby plan. On the strip of `test_returned_gateway.py`, three seeds gave 0.83, 0.74 and 0.88 with it and paced pleas, 0.75, 0.72 and 0.92 with neither, and 0.82, 0.90 and 0.92 before there were pleas. So pleas may cost a large, choked cell some share.
- **Taking a dead relay's links out of the survey.** Plans then avoided it, but three bad seeds of `CrashOfALoadedRelay` went from 0.68, 0.92 and 0.29 to 0.89, 0.28 and 0.52. The overload breaks links there, and each patch voids the whole plan that would end it.

## What is left

- The planner still reacts to events. Only its rule for dead relays compares the plan with what devices hold.
- Of the swarm's nine seeds from 830001 that left a flow carrying nothing, five passed with an early form of this change. Any change draws seeds anew, so that proves little. Three are `shed` readings of 29 to 64 bytes at 50 or 100 ms (830453, 830523, 830739), and one is `path_too_slow` for 30 ms after a second survey (830154). None is a stranded device.
- A large cell still takes over 10 s to return to its gateway, because each device that missed the notice is sent its whole part again.
- A receiver that is deaf on only its link's channels has a working way up, and never pleads. The link model would also prefer the gateway's word on those channels.
- Gateways should share and store which links have vanished. A device that has crossed into another large region stays there.

## Scoreboard

Draw 21, one run of each of 31 rows. No run broke a promise. The build lacks the last row of changes above, and the rule of 15 s for a deaf gateway.

| | mean share | priority 0 | loops held |
|---|---|---|---|
| 0.3.0 | 0.859 | 0.963 | 0.757 |
| with the way back | 0.859 | 0.963 | 0.748 |

Shares that moved by over 0.01: `marrowind-r2/crash-in-alarm` from 0.870 to 0.856, `marrowind-r8/herd` from 0.716 to 0.726, `works-2101-r2/alarm` from 0.829 to 0.839, `any-2101/alarm` from 0.883 to 0.911, `any-2102/alarm` from 0.937 to 0.922, `any-2105/alarm` from 0.929 to 0.886.
