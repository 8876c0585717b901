# After a restore or a move, each new machine got an old store again

- **Found by** a tester, a model.
- **Showed as** a warning of a loss that never happened, and after a restore a new `restore` row for each machine.
- **Cause.** `restore`, or a `run` before the plant was deployed, left stores in the state folder for good, and the manual has the whole folder copied.
- **Fix.** `provision` moves them under `removed/` once all gateways but one answer from elsewhere. A store that was written since the gateways were called stays, since its gateway may have answered from there.
- **Cost.** None. A folder that is copied again without `provision` still has its store.
- **Test.** `test_a_new_machine_gets_no_store_of_an_earlier_restore`, `test_nor_of_a_run_before_the_plant_was_deployed`.
