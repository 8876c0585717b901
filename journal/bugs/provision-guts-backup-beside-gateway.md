# Provisioning took the store out of a gateway's backup

Found by a tester of the operator's tools, a model.

**How it showed.** `gateways/GW-1.backup` lost its `disk` to `gateways/GW-1`.

**Cause.** Any folder with the node's boot counter was taken for its own under an earlier spelling.

**Fix.** Only a folder whose name differs in letter case alone is.

**Test.** `RestoredState.LeavesTheUsersFilesAmongItsFoldersAlone`.
