# A gateway whose antenna had failed kept its cell

**Found** by a tester, a model that wrote none of the code, at 0.3.0. Its 14 sensors delivered nothing, although repeaters joined them to two other gateways.

**Cause.** It called itself ready whether or not it heard anything. Its devices' reports also went in circles, since they vouched for each other's ranks.

**Fix.** A gateway that has heard no device for 5 s, while one of its own reports through a peer, stops being ready until it hears one. Its standby plan then starts. With only that, the tester's script still showed the bug in two runs of two, on busy cores. So in a plant of up to 200 devices, 15 s of silence are enough, if a peer hears devices. Reports find their way as [the way back](../mesh-way-back.md) describes.

**Cost.** An obstacle that lasts over 6 s, or a power cut of a whole cell for 16 s, can cost two changes of plan. With only two gateways it stays ready, since one alone does not plan, and its devices leave one by one.

**Test.** `RejoiningFlow.ACellLeavesAGatewayWhoseAntennaHasFailed`.
