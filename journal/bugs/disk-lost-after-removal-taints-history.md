# One disk that was lost just after an orderly removal put all history in doubt

**Found by** a tester, a model.

**Cause:** the leaver's store was gone like a lost one, so every other store had to have its rows confirmed again, although `apply` had waited for that.
**Fix:** `gateway/handover` counts a store as having made its copies as soon as its gateway has the new lists, if every gateway has worked since it was level.
**Dropped:** taking the leaver's store to have lost nothing. A gateway that is cut off with the leaver before it gets the lists still stores rows on those two disks. To the others that looks like its death, so that case still warns.
**Cost:** none.
**Tests:** `Handover.*`.
