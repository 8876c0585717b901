# A plant from 0.2.0 could not change its channels

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** `apply` asked for a restart.

**Cause.** It gave up on channels if the state folder had no `settings`, which 0.2.0 did not write.

**Fix.** It takes such a plant to have no settings from the command line.

**Cost.** If that plant was given `--set radio.channels`, `apply` lists the difference from `plant.toml`, and puts it in force.

**Test.** `test_a_running_plant_keeps_its_gateways_channels_and_promises_for_apply`.
