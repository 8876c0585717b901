# Replacing one machine removed a gateway that `apply` had kept

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** The gateway left with no hand-over. Its device was cut off, and history warned for good.

**Cause.** That of [new-machine-forces-refused-row](new-machine-forces-refused-row.md).

**Fix.** See [holding-back](../holding-back.md).

**Cost.** While gateways run, adding one or removing a live one needs `apply`.

**Test.** `test_a_running_plant_keeps_its_gateways_channels_and_promises_for_apply`.
