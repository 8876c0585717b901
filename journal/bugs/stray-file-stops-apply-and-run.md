# A stray file in `clients/` stopped `apply` halfway

Found by a tester of the operator's tools, a model.

**How it showed.** An archive beside a client's folder made `apply` and `run` exit 3, after the devices' files had been written.

**Cause.** Every entry of `clients/` and `gateways/` was taken for a part's folder.

**Fix.** Files are passed over.

**Test.** `RestoredState.LeavesTheUsersFilesAmongItsFoldersAlone`.
