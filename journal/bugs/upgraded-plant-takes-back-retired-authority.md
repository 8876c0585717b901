# An authority that 0.3.0 had retired came back with an older backup

**Found by** a tester, a model.

**Showed:** after the upgrade, `run` accepted a state folder from before `renew authority --stolen`, and a retired credential moved a valve.
**Cause:** only a renewal by this release wrote the record of retired authorities.
**Fix:** `run` and `provision` record the oldest authority that the folder still trusts, unless a renewal is unfinished.
**Cost:** none.
**Test:** `test_one_that_an_earlier_release_has_retired_stays_so`.
