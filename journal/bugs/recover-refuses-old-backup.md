# `provision --recover` refused a backup from before two gateways were replaced

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** It said that they were removed together.

**Cause.** That check protects history, and did not know that every machine was lost.

**Fix.** `--recover` leaves it out if no gateway answers.

**Cost.** None known.

**Test.** `test_folders_from_before_two_gateways_were_replaced_still_serve`.
