# A replaced transmitter is admitted again across a partition

**Found** by a tester, a model, at 726987eb. Two gateways of five were cut off from their peers and from `apply`, but not from the controller. `apply` raised their sensor's `hardware`, and the old transmitter stayed on. The controller marked the flow, admitted it again 2 s later, and handed over the old transmitter's readings for as long as the cut lasted.

**Cause.** The controller takes a gateway's evidence even if `GatewayLink::other_lists` shows the old `hardware`, and does not pass its own lists on.

**Fix.** The controller notes each device's `hardware` in the lists that a gateway last gave. While that is behind its own, it takes no reading, receipt, proof or way down of that device from that gateway. So it does not command a replaced valve either.

**Cost:** 4 bytes for each device and gateway. The cut-off gateways still store what they hear, since no news reaches them.

**Test.** `OutdatedParts.AReplaced*`.
