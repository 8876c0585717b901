# A replaced transmitter is admitted again across a partition (open)

**Found** by a tester, a model, at 726987eb. Two gateways of five were cut off from their peers and from `apply`, but not from the controller. `apply` raised their sensor's `hardware`, and the old transmitter stayed on. The controller marked the flow, admitted it again 2 s later, and handed over the old transmitter's readings for as long as the cut lasted.

**Cause.** The controller takes a gateway's evidence even if `GatewayLink::other_lists` shows the old `hardware`, and does not pass its own lists on.

**Fix.** None yet.

**Cost:** none.

**Test.** `OneSensor.KnownIssueAReplacedTransmitterIsHeardThroughAGatewayWithOldLists`.
