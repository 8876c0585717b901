# Replacing a gateway's machine put a refused row in force

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** `apply` had refused a deadline of 2 ms. After `provision`, the new machine spread it, and the flow delivered nothing. A restart of the plant did the same, which was a known issue.

**Cause.** `provision` and `run` gave whatever the files said a higher version.

**Fix.** See [holding-back](../holding-back.md).

**Cost.** While gateways run, a row that asks for more needs `apply`.

**Test.** `test_a_row_that_was_not_granted_stays_out_whether_or_not_the_plant_runs`.
