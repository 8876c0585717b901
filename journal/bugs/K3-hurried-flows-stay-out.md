# Flows with a deadline of 30 ms stayed out after a fault

Found by the swarm, and traced by a model. Of the 29 seeds in 2,000 that failed at f5a17a5, 27 were read:

| the flow that stayed out | seeds | state |
|---|---|---|
| readings with D = 30 ms | 78, 793, 909, 931, 1085, 1355, 1473, 1583, 1682, 1699 | four causes fixed, below |
| a spare flow behind a heavy one | 1622, 1751 | [fixed](K3-spare-flow-starved.md) |
| q = 0.999, with more charged than the checker allows | 721, 752, 957, 1951 | open |
| shed again and again | 246, 445, 583, 1439 | open |
| a valve under `etx`, which sheds nothing, beside heavy traffic or on a weak link | 425, 617, 726, 1335 | open |
| others | 92, 337, 1804 | not traced |

[A later count](K3-what-is-left.md) follows up the open ones.

**Causes.** Such a reading can't wait for an appointment, and must contend.

1. **A node's ration of tries by contention ran up a debt without limit.** Tries after a failure are free, but each still cost 200 ms of it. After a fault's hundreds, the node did not contend for over a minute.
   Seed 23 at a later commit showed it: 519 frames by appointment in 35 s, and a dozen chores.
2. A node contends freely only where the air is quiet, and judged that by its parent's radio. Its tries went to whichever radio was best, so that estimate was not renewed. That was the guess for 931, before the debt was found.
3. A slow flow's forecast also looked at the parent alone, though its readings would take another neighbour (78, 1355).
4. The parent was chosen by price, which knows no deadline (1583, 1699).

**Fix.** The debt is 4 s at most. A limit only for nodes with such readings was tried too, in the hope of leaving `backbone.test_chain` alone, and did worse there. The next two now look at every gateway's radio in reach. A node with such a flow pays for each millisecond of a neighbour's delay.

**Gain.** Without the first, and with relays counted as well as gateways, it was small. On seeds 3,001 to 3,100, the mean promised share of those 296 flows went from 0.488 to 0.501, and 160 were admitted at the end, against 156. Other flows did not move.
A hundred seeds can't show a change in a failure rate of 1.5%, and any change cures a given seed by drawing it anew. Many of these flows are marginal: the swarm says that they have a path because three calm runs happened to find one.

**Test.** `SpillRation.*`, `Contending.*`, `Choice.ANodeWhoseReadingsHaveLessThanACyclePaysForAQuickerParent`.
