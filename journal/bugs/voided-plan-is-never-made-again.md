# A whole plan that a gateway's outage voided was never made again

**Found** by a model that traced the swarm's seeds 3300006, 3300251 and 3300287 at 6e4052f7. Each ended on a plan that faults had shaped, with its successor gone.

**Cause.** `Repairs` forgets its reasons as it orders a whole plan. If a gateway went and came while that was being delivered, a standby plan or one for fewer gateways replaced it, and the old plan then came back for good.

**Fix.** The layout marks a region as outdated when its successor is issued. All gateways share that mark, and it ends only with the region's plan.

**Cost.** None but that plan's air.

**Test.** `PlansAfterFaults.AreMadeAgainIfAGatewaysOutageVoidsThem`.
