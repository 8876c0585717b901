# A gateway whose antenna had failed kept its cell

**Found** by a tester, a model that wrote none of the code, at 0.3.0. Its 14 sensors delivered nothing, although repeaters joined them to two other gateways.

**Cause.** It called itself ready whether or not it heard anything. Its devices' reports also went in circles, since they vouched for each other's ranks.

**Fix.** A gateway that has heard no device for 5 s, while one of its own reports through a peer, stops being ready until it hears one. Its standby plan then starts. Silence alone is not enough, since the devices may be off. Reports find their way as [the way back](../mesh-way-back.md) describes.

**Cost.** An obstacle that lasts over 6 s can cost two changes of plan. With only two gateways it stays ready, since one alone does not plan, and its devices leave one by one.

**Test.** `RejoiningFlow.ACellLeavesAGatewayWhoseAntennaHasFailed`.
