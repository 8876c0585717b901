# `--revoke` needed the client's folder, spelled exactly

Found by a tester of the operator's tools, a model.

**How it showed.** "has no client", and the client went on moving valves.

**Cause.** The folder was the only proof that the name had been issued.

**Fix.** Any valid name is revoked. If the state has no such folder in any letter case, the command says so and exits 1, so that a misspelling is not taken for success.
A folder that a full disk left without a credential no longer blocks its name.

**Cost.** A misspelt name stays revoked.

**Test.** `RestoredState.RevokesAClientThatItHasNoFolderOf`, `RestoredState.IssuesACredential*`.
