# The page kept the old limits after `plan --save`

**Found by** the tools' tester, a model: the metrics had 8 messages a second, and the page 50.

**Cause:** `view` read `headroom.toml` only with a new version of the lists.
**Fix:** it watches that file as it does `devices.csv`. No cost.
**Test:** `LivePast.NewLimitsAreShownThoughTheListsKeepTheirVersion`.
