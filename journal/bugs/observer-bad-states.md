# At a takeover, an observer saw a valve go from `admitted` to `pending`

Found by the library's tester, a model.

**Cause.** It entered the new controller's own state, whatever came before.

**Fix.** It follows by allowed steps only: a valve that was admitted is `degraded` until it is claimed to be admitted, for 2 s at least, with the cause `on_trial` if the claim has none.

**Cost.** After a takeover, an observer says `admitted` up to a second later than the controller.

**Test.** `Observers.ATakeoverIsAMark*`.
