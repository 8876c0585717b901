# `propose` removed gateways, and acknowledged readings were lost

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** A controller proposed lists without two gateways of five. History then lacked 11 to 347 readings that it had been handed.

**Cause.** `propose` compared the gateways only once `apply` had changed them, and a gateway compared only the count of stages. The two that were dropped went on acknowledging on each other's disks, and the controller took their readings.

**Fix.** `propose` throws for other gateways, and a gateway ignores such a proposal from an earlier client. A gateway that is off its own lists does not count its disk. A controller takes no reading or confirmation from one that its lists show to have left.

**Cost.** A program can no longer change the gateways.

**Test.** `Lists.NoProposalChangesTheGateways`, `Lists.AGatewayThatIsOffThemDoesNotCountItsOwnDisk`, `RestoredPlant.NoProposalChangesTheGateways` and `RestoredPlant.NoReadingIsTakenFromAGatewayThatHasLeft`.
