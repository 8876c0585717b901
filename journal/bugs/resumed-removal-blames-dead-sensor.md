# A resumed removal was undone for a sensor that had never run

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** `apply` was killed while a gateway handed over its devices. The next run kept the gateway, and blamed a flow that had always been pending.

**Cause.** Only the first run knew which flows had been sound, so the next assumed all.

**Fix.** They are noted in the state folder, in `apply.leaver`. A folder from an earlier backup still assumes all.

**Cost.** None known.

**Test.** `test_a_plant_that_stops_while_a_gateway_is_renamed_goes_on_from_that_stage`.
