# The swarm asked the baselines to shed

- **Found by** the swarm, on seeds 617 and 726, and traced by a model. Of the 29 failures at f5a17a5, four were of this kind.
- **Showed as** `not_readmitted` for a valve under `etx`, beside flows of 64 bytes every 5 or 10 ms that stay open to the end. In seed 617 it had never been admitted, before the faults either.
- **Cause.** The checker took a flow to have a path if it had one without the heavy flows. That is right for a router that sheds. A baseline does not, as its paper does not, so the flow had no path and was rightly marked.
- **Fix.** A baseline's calm runs keep the heavy flows. Its flows of priority 3, which were left out whenever there was a heavy flow, are now judged too. Nothing changes for the other routers.
- **Not taken.** Giving the baselines a gate would make them something else than baselines. So under them a heavy flow still costs others their promises.
- **Test.** `Recovery.OnlyABaselineIsJudgedWithItsHeavyFlowsAndThenAtEveryPriority`.
