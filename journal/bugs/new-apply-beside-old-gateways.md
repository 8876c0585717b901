# This release's `apply` and `provision` wrote folders that running gateways of 0.3.0 could not read

**Found by** a tester, a model, on the real programs.

**Showed.** A gateway called its `gateway.setup` damaged, and could not start again.

**Cause.** Nothing compared the releases.

**Fix.** Both commands, and `run`, refuse if every gateway that answers is of 0.3.0. Those tell no channels with their lists.

**Cost.** None.

**Test.** `Rules.GatewaysOfAnEarlierReleaseGetNoFoldersThatTheyCannotRead`.
