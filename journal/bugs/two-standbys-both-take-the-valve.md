# Two standbys both took the valve when its dead controller was restarted at once

**Found by** the tester of old leads, a model, in [an earlier fix](quick-restart-two-in-charge.md).

**Showed:** both got `on_charge(true)`, and one lost the valve again 1 to 3 ms later (26 of 60).
**Cause:** each waited one turn for the lowest instance that it heard. That was the newcomer, which goes last.
**Fix:** only those that were heard before the holder's last claim count for that turn.
**Not done:** a turn for each lower instance would take a takeover to the edge of its second. So if the lowest of three that wait does not want the valve, two can still overlap until a claim has crossed the wire. The valve's fence orders them. The next tester showed that live, in 12 deaths of 40, for up to 4 ms.

**Tried, and not kept:** each further turn half as long, so that all fit into two. A controller that hears n lower instances then waits 300 ms × (1 - 2^-n). On the bench, with 20 deaths in each cell, and every other controller's instance below the standbys':

| controllers of other loops | overlaps, as it is | with halved turns, on wires of 1, 5 and 30 ms | slowest takeover at 5 ms, as it is and with them |
|---|---|---|---|
| 0 | 0 | 0, 0, 0 | 602 ms, 602 ms |
| 1 | 20 | 0, 0, 0 | 752, 752 |
| 2 | 20 | 0, 0, 0 | 752, 827 |
| 3 | 20 | 0, 0, 20 | 752, 865 |
| 6 | 20 | 0, 20, 20 | 752, 898 |

It mends the case that was seen, and the controller's other tests pass. But it only moves the limit, and a lone standby beside two or more other controllers pays for it with up to 150 ms of the 250 that its second has to spare. It was not tried live or in the swarm.
An overlap does less harm than a late takeover, since the fence orders the commands. A whole fix needs claims that say which valves a controller waits for, which changes the wire.

**Test:** `Budgets.APrimaryThatIsRestartedAtOnceMakesNoTwoStandbysTakeTheValve`. [Bids](../bids.md) have since replaced the turns, and closed what was left.
