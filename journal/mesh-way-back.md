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

The stories then passed on 15 seeds of 15.
