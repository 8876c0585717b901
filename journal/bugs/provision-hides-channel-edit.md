# After `provision`, `apply` left the old channels and said that nothing had changed

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** `channels` had been edited before a machine was replaced.

**Cause.** `apply` reads a plant's first channels from the gateways' folders, which `provision` had overwritten.

**Fix.** While gateways run, `provision` leaves the channels alone. See [holding-back](../holding-back.md).

**Cost.** None known.

**Test.** `test_a_running_plant_keeps_its_gateways_channels_and_promises_for_apply`.
