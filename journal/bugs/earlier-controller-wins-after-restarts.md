# After a controller restarts several times in a split, the valve obeys it after a later one

**Found by** a tester of the fixes to standbys, a model.

**Showed:** as the split healed, with no new `on_charge`. 0.3.0 does this too.
**Cause:** each restart outbids an untried term, so `outbid_term_` climbs past the other side's later term.
**Fix:** none yet. `Charge::on_valve` should compare with the last term that the valve was known to have obeyed.
**Cost:** None.
**Test:** `UntriedCharge.KnownIssueOutlastsALaterControllersMoveIfRestartsHaveRaisedItsTerm`.
