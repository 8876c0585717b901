# A missing plant key was made anew, and the plant went dark

Found by the operator's tester, a model.

**How it showed.** `apply` and `restart` both exited 0, and no reading came afterwards.

**Cause.** Provisioning took any absent file for a new plant's.

**Fix.** A state folder that has parts, and lacks `plant.key`, `authority.pem` or `numbering.json`, is refused before anything is written.

**Cost.** `apply` needs those files too, as it always did.

**Test.** `RestoredState.MakesNoLostKeyOrNumberingAnew`.
