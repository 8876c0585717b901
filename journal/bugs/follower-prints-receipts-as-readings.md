# A follower of readings printed a new valve's receipts

Found by a tester, a model, on real processes.

**How it showed.** After an `apply`, 40 receipts stood among the readings, as `good`.

**Cause.** Both are arrivals. Only the set of flows tells them apart, and it was made once.

**Fix.** As in [follower-loses-a-loops-new-flow](follower-loses-a-loops-new-flow.md). A scan also drops the rows of flows that are no longer chosen as they come in.

**Cost.** None.

**Test.** `test_followers_go_by_the_lists_as_they_change`.
