# A standby that was split off with one gateway ousts the working primary at the heal

Found by a tester, a model, on a live plant at 1f756eb5, in three runs of four.

**Showed.** The standby and one gateway of three were split off for 12 s. The primary kept a majority, and went on moving the valve. The standby took charge of it too, though each of its commands ended `not_sent`. At the heal the primary lost the valve, which was marked for 1.3 to 4 s. In the simulator the standby then kept it until the next split. No order or window was broken. If the standby is cut off alone, the primary keeps its valves.

**Cause,** from reading the code. `ValveFlow::hears_enough_gateways` and `GatewayLinks::serve` go by the lone gateway's last route and last ready pulse, which outlive the claims. The standby never gives up the term that it has not used, and that beats the primary's in `Charge::on_claim`.

**Fix.** [Taking a valve needs a majority](../valve-ownership.md).

**Test.** `Splits.AStandbyThatWasSplitOffWithOneGatewayDoesNotOustThePrimaryAtTheHeal`.
