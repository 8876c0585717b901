# The ration thinned fast marked valves on an idle mesh

**Found** by a model, while it fixed [a ration that fed itself](marked-valves-lose-most-commands.md). Three marked valves at 50 ms got a fifth of their commands.

**Cause.** A valve that had been given up, and needed over 0.6% of a radio, got only a trickle whatever else was sent.

**Fix.** While all of a gateway's commands take under 5% of a radio, it thins none for a valve that answers. Valves get that room whole, in the order of their ranks.

**Cost.** Relays may carry that many more spare commands. A valve that needs over 2% of a radio by itself still gets the trickle, since a gateway does not know what its commands cost the relays.

**Test.** `CommandRation.PassesAllToFastMarkedValvesIfNothingElseIsSent` and `ThinsAFastMarkedValveBesideManyPromisedCommands`.
