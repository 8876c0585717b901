# `backup` saved an old store in place of a gateway that it could not read

- **Found by** a tester, a model.
- **Showed as** exit 0 and "3 of 3", without 100 of 100 readings.
- **Cause.** Any store in the state folder passed for that of a gateway on loopback.
- **Fix.** It does not if the gateway has not started there since a restore, since `provision`, or since it answered from elsewhere. The store is still saved, but counts as lacking, with exit 1.
- **Cost.** A stopped plant's backup right after `provision` exits with 1. A gateway that has moved to `--disk` while it keeps its folder is not noticed.
- **Test.** `LeftStores.test_a_restored_store_does_not_pass_*`, `test_nor_does_the_store_of_a_run_before_the_plant_was_deployed`.
