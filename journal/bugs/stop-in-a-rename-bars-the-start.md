# A plant that stopped while a gateway was renamed did not start again

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** `run` refused the unchanged files, and neither cure that it named worked.

**Cause.** It took the rest of the same edit for a second change.

**Fix.** The plant starts at the stage that it had, and `apply` goes on. See [holding-back](../holding-back.md).

**Cost.** None known.

**Test.** `test_a_plant_that_stops_while_a_gateway_is_renamed_goes_on_from_that_stage`.
