# The first release opened a store that it could not read

**Found by** the operator tester, a model.

**Showed:** after going back to 0.1.0, a revoked sensor was heard again.
**Cause:** the directory's note had gained a field under the same version. 0.1.0 took it for damaged, and used the first directory.
**Fix:** the store's version is 2, from the first write on. Version 1 is read as it is. A zeroed `user_version`, which made a gateway exit, is written again.
**Cost:** going back needs a backup from before the upgrade. A store that only f5a17a5 has changed still has version 1.
**Tests:** `ReleasedStore.*`, `SqliteDisk.AZeroedVersionCostsNoRow`.
