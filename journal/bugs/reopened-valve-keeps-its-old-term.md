# A valve that was reopened in a split went back to an earlier controller

- **Found by** a tester of valves, a model.
- **Showed as** a valve that obeyed A as a split healed, though B had opened and moved it since A took over.
- **Cause.** To open a valve again continued the old term, which A had outbid.
- **Fix.** Without a majority, it starts a new term.
- **Cost.** Each such opening takes a round and a sync of the flash.
- **Test.** `Charge.ThatIsOpenedAgainWithoutAMajority*`.
