# A `credential` that failed left a client that could be neither used nor made again

**Found by** the operator's tester, a model, on a full disk.

**Cause:** a client exists once its credential does, and that was written before its addresses.
**Fix:** the credential is written last.
**Test:** `Provisioning.MakesAClientWhoseFirstMakingFailed`.
