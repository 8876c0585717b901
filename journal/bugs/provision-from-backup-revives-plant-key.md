# `provision` from a backup took gateways back to a retired key

Found by the tester of access, a model.

**How it showed.** With the gateways stopped, a backup was provisioned and its folders were copied over theirs. Only the retired keys worked.

**Cause.** `renewed.keys` was a gateway's only record of its keys, and the copy replaced it.

**Fix.** The keys are also kept under a name with their version, which a copy cannot replace. No cost. See [the design](../retiring-keys-and-authorities.md).

**Test.** `KeyFiles.OutlastAnOlderFolderThatIsCopiedOverThem`, and `test_retired_keys.py: test_gateways_keep_their_keys_*`.
