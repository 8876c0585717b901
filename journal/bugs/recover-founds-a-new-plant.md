# `provision --recover` founded a new plant

- **Found by** a tester, a model.
- **Showed as** exit 0, new keys, and a history that called its empty past whole.
- **Cause.** Nothing checked that the state folder held a plant.
- **Fix.** It is refused before anything is written.
- **Cost.** None.
- **Test.** `test_a_recovery_founds_no_plant`.
