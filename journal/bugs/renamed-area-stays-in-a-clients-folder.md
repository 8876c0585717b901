# A client's folder listed a renamed area twice

- **Found by** a tester, a model.
- **Showed as** each of its readings exported twice.
- **Cause.** Its `complex.toml` only ever gained lines.
- **Fix.** It is written anew. The old area's folder stays, so that a revocation still knows of it.
- **Cost.** None.
- **Test.** `test_a_clients_folder_lists_a_renamed_area_once`.
