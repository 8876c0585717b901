# A gateway's loop ran late when many devices lacked their parts

**Found** by a model that tested 0.4.0 at full size. After a restart of Marrowind, or a start in parts, the gateways served their radios 10 to 300 ms late.

**Cause.** Each device that asked for its part made the courier walk every waiting device's way again. Each report also scanned all lost links, and the first gateway walked every device's way at each review. The simulator charges nothing for computing.

**Fix.** That work now follows what has changed, and new plans are listed in slices. [The measurements](../bounded-turns.md) name what is left.

**Tests.** `GatewayTurns.FewGrowWithThePlantAfterAPowerDipOfHalfOfIt` counted 1,056 long turns before, and counts 20. `DeliveryWork` covers the list itself.
