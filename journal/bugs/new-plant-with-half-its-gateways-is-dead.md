# A new plant with two of its four gateways delivers nothing (open)

**Found** by a tester, a model, at 726987eb. Four gateways were provisioned and two were started. No reading came in 75 s, though the manual says that any two keep delivering. If the other two had run for 5 s first, 69 of 74 came.

**Cause.** A new disk does not count as whole without a majority (`ReadQuorum::current_to`), and a gateway that hears no whole disk is not ready (`WiredSide::Parts::obstacle`).

**Fix.** None yet. Letting two founders vouch for each other was rejected on paper. Say that A, C and D have run and revoked a client, and B has never started. A gets a new machine with its first folder, and meets only B.
Those two have the very disks of this bug, and would serve that client after the loss of a single disk. Only the operator's word could tell the cases apart, and starting a third gateway is no harder than giving it.

**Cost:** none.

**Test.** `Serving.KnownIssueANewPlantWithHalfItsGatewaysIsNeverReady`.
