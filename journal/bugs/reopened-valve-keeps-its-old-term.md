# A valve that was reopened in a split went back to an earlier controller

- **Found by** a tester of valves, a model.
- **Showed as** a valve that obeyed A as a split healed, though B had opened and moved it since A took over.
- **Cause.** To open a valve again continued the old term, which A had outbid.
- **First fix.** Without a majority, it started a new term. With one, the bug stayed.
- **Fix.** [A majority grants the old term again](../valve-ownership.md) only if it has granted no later one.
- **Test.** `GrantedUnheard.AValveThatIsOpenedAgainGetsATermAboveTheUnheardOne`.
