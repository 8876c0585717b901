# History left out a flow after a rolling restart

**Found by** a tester, a model.

**Showed:** behind a pager, one flow had no rows, with "no gateway answered".
**Cause:** the query went out on links that had closed, and a gateway was given up with its link.
**Fix:** a query is sent on each new link of a gateway that has yet to answer. If a link closes and the answer would be in doubt, it waits 1 s for the next.
**Cost:** that second, when two gateways die during a query.
**Test:** `HistoryTest.GatewaysWhoseLinksHadClosedAreAskedAgainOnTheirNewOnes`.
