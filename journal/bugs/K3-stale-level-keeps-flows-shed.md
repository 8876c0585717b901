# Flows stayed shed by a level that had long fallen

Found by the swarm, and traced by a model that printed every node's own level beside the one that it had from its parent.

**Showed as** `stuck`. In seed 16, a relay's level was over 31 for 8 s, and flows three hops behind it were still shed 12 s after that. In seed 246, a gateway's children held 196 while it had 34.

**Causes.**

1. Under `contention`, a node took the level from its best way by rank, while its frames went by the cheapest. Nothing renewed that word, so it stood for its whole life of 12 s. The node passed it on as fresh, so each hop could add 12 s.
2. A gateway's bare acknowledgement counts as its last word said again, so that word never grew old. A busy gateway's are bare 19 times in 20, and a shed flow sends once in 5 s.

**Fix.** A word that is 2 s older than another way's gives way to that, if it is lower. A gateway whose level has fallen by a priority, or to nothing, tells it in every acknowledgement for 6 s.

**Not taken.** Always following the latest word would change how an overload is shed. Letting a gateway's word expire would let flows back while it is still overloaded.

**Cost.** Those acknowledgements take 0.6 ms more each.

**Test.** `ContentionRouting.TakesALevelFromTheWayInUseOnceTheBestHasLongSaidNothing` and `BusyGateway.*`.
