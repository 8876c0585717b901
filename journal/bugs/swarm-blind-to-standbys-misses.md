# The swarm did not know what a primary takes over from its standby

- **Found by** the swarm, and traced by a model. It was the largest group: 5 of the 13 failures on seeds 41 to 700 (62, 307, 467, 590, 676).
- **Showed as** `not_readmitted` with the cause `budget_spent`, for a sensor that had missed little or nothing while the primary promised it.
- **Cause.** The checker, not the product. A primary that takes a valve back, or returns to a majority of the gateways, takes in its standby's account of each sensor
  ([why](returned-primary-forgets-sensor-budget.md)). In these seeds a split or a cut had cost the standby readings, or left its escrow unsettled. The checker knew only of restarts and late starts, and then believed any charge.
- **Fix.** It follows what the standby was told and handed, and works out the most that can be charged for it, by the same rules as for the primary. So it covers the new cases, and no longer believes the old ones without a count.
  For a valve it still believes the primary, as before.
- **Test.** `Recovery.APrimaryThatHasBeenAwayMayBeChargedWhatItsStandbyWasPromisedAndMissed` and `Recovery.ARestartBesideAStandbyThatMissedNothingIsNoExcuse` replace the test of the old rule.
