# A plant's first edit had no row if it was made while the plant was stopped

- **Found by** a tester, a model.
- **Showed as** a raised limit and a removed sensor, with no `change` row.
- **Cause.** A store had no note of the first version of the lists, so a start had nothing to compare with.
- **Fix.** A gateway's program notes the first version in its store, apart from the lists in force.
- **Cost.** One copy of the lists in each store. An edit that comes with a store's first start under this release still has no row.
- **Test.** `test_what_is_done_to_a_stopped_plant_is_recorded_at_its_start`.
