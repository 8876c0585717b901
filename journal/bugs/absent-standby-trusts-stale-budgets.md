# A standby that had been away promised from stale budgets

- **Found by** the tester of the record, a model, on real processes.
- **Showed as** 117 promised misses of 100. A standby was cut off while the primary spent a budget, and came back to one stale gateway and one with an empty disk. A restarted standby rightly refused.
- **Cause.** To have read the past was for good. But it stays true only while a majority passes on what others save. For the same reason, a loss on record cost such a standby nothing, and its 2,000 messages of doubt could run out only once.
- **Fix.** A controller that has had no majority for its lease of 1.25 s has to read the past again, from whole gateways that answer now, and its 2,000 messages begin again when the majority is back.
  A run of misses counts as one of them: on its return a sensor's gap is counted all at once, and would otherwise use them up.
- **Cost.** A controller that runs on while most disks are lost now waits 2,000 messages too, and so does one that comes back to too few whole gateways, unless another returns.
  To spare a controller that has never heard of another is not sound: an operator starts a second one just because the first is cut off.
  Seed 37 of the swarm loses all three disks under a controller that runs on, and was called `not_readmitted`. That controller can't tell a gateway that is off from one that serves another,
  so the swarm's model now has the same rule: after the loss of most disks, `budget_spent` is right until 2,000 messages have followed. That check is weaker than it was for those trials.
- **What failed.** The first version also looked at each pulse, which on real links comes before the lists, when none of no gateways is enough. Every test of the parts passed; two of the tester's scripts showed it.
- **Test.** `LostCheckpoints.AreNotReadBeforeTheGatewaysAreListed`, `AwayStandby.HasToReadThePastAgain`, `AwayStandby.PaysForALossInThatTime`.
