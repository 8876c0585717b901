# A follower of a loop never got a flow that `apply` added

Found by a tester, a model, on real processes.

**How it showed.** The file of `--append` lacked 123 of the new flow's 153 rows for good, with no warning.

**Cause.** Names became numbers once, at the start. Gateways report a batch as covered whatever they filter out, so the cursor passed the rows.

**Fix.** `HistoryScan::choose_flows` is called for each version of the lists, and a follower then starts again from its own cursor. That also fetches what a limited credential has just gained.

**Cost.** Each `apply` makes each follower read the last 20 s again.

**Test.** `test_followers_go_by_the_lists_as_they_change`.
