# `--revoke` skipped an area that was added later

- **Found by** a tester, a model.
- **Showed as** exit 0, and a confirmed command there.
- **Cause.** The state folder's `complex.toml` lacked an area that had been started alone, and an older client's folder was preferred to `PUNCTUAL_STATE`.
- **Fix.** Issuing lists every area in the state folder. `--revoke` exits with 1 if the client's own folder has a credential of a plant that has not confirmed. It also names a silent gateway that has no vote.
- **Cost.** Revoking a client of an area that is gone for good exits with 1.
- **Test.** `test_a_revocation_reaches_an_area_that_was_added_or_says_that_it_has_not`.
