# A new plant with two of its four gateways delivers nothing (open)

**Found** by a tester, a model, at 726987eb. Four gateways were provisioned and two were started. No reading came in 75 s, though the manual says that any two keep delivering. If the other two had run for 5 s first, 69 of 74 came.

**Cause.** A new disk does not count as whole without a majority (`ReadQuorum::current_to`), and a gateway that hears no whole disk is not ready (`WiredSide::Parts::obstacle`).

**Fix.** None yet.

**Cost:** none.

**Test.** `Serving.KnownIssueANewPlantWithHalfItsGatewaysIsNeverReady`.
