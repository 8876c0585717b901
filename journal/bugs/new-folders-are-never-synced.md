# A power cut could take new folders, with all that was in them

**Found by** the tester of power cuts, a model. On a modelled disk that keeps only what POSIX promises, a cut under `run` took every gateway's folder.

**Cause:** `make_private_folder` did not sync the folder above. Nor was the entry of a new `stores.seen` synced.
**Fix:** both are.
**Cost:** one sync for each new folder.
**Test:** `ProvisionSyncs`. It does not cover `stores.seen`.
