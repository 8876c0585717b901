# A fast flow was readmitted while its hop was still bad

Found by a model that played the stories on other seeds: `WorseLink.OfARelayIsMarkedWithinTwoSeconds/0` failed on 31 of 100.

**Cause.** A flow's misses counted against a warning hop for 40 messages, which is 2 s at 50 ms. In a fault of a minute, such a lull comes by chance.

**Fix.** Each further miss at a warning hop adds as much again, up to 10 s. The story now fails on none of 100 seeds.
Holding the flow until the warnings end was the first idea. It would keep out a flow that can bear the hop, which three tests forbid.

**Cost.** A fast flow that has gone on missing returns up to 8 s later, if the hop still warns.

**Test.** `Warned.AFastFlowThatHasGoneOnMissingDoesNotReturnInALullWhileTheHopWarns`.
