# A client that was cut off never heard of a fail-safe action

**Found** by a tester, a model. `watch` lost its links for 7 s, in which the valve failed safe and was commanded again. It never printed the action.

**Cause.** A gateway recalled only the last action, and the client dropped one that no longer held. Nor did the second disk's gateway tell a client that lacked the first.

**Fix.** Gateways recall eight actions of each valve, with their ages, and a client tells of those since it opened the valve. A gateway passes on a copy's action, and the receipt that ends it, a second later. See [the design](../valve-state.md).

**Cost.** A recalled action is told 0.2 s late. Beyond eight, or beyond the last if the gateways have restarted too, missed actions are only in history.

**Test.** `ValvesState.MissedActionsAreToldOnceAndInOrderButNotThoseFromBeforeTheOpening` and `RecalledValves.ComeFromTheSecondDiskTooForAClientThatLacksTheFirst`.
