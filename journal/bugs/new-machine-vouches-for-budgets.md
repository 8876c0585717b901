# A machine that replaced a gateway was believed before it had met a peer

- **Found by** a model that read the code, while it fixed [the empty disk](empty-disk-vouches-for-budgets.md). It was shown in tests of the parts, not on real processes.
- **Showed as** a controller that had read the past from a new machine and from a gateway that had been off while a budget was spent. Two new machines also vouched for each other, so no loss was put on record.
- **Cause.** A freshly provisioned folder learns only from a peer that its address has run before. It said `whole` first and took it back, but neither controllers nor peers forgot the first word.
- **Fix.** A controller has not read the past if a gateway on whose word it did so takes that back. A new machine tells its peers too, and discounts those that had not known of its predecessor.
  One new machine serves nothing before it has met a peer, so this comes before any promise.
- **Built, and not kept.** A gateway that has never run could say nothing of its custody until it goes on the air. That is one mechanism, and does not depend on the order in which two new machines meet.
  It changes the first messages of every simulation, and with it both `failover` tests and seed 40 of the swarm failed, long after the start. There was no time to trace those.
- **It did not hold** beside an empty disk, or under a new name: see [the later fix](first-start-vouches-for-budgets.md).
- **Closed later.** A majority of new machines could not be told from a new plant with a gateway off. [The founding](../custody-by-store-id.md) now tells them apart.
- **Test.** `LostCheckpoints.AreUnreadAgainIfANewMachineTakesItsWordBack`, `Custody.TwoNewMachinesThatMeetEachOtherFirstDoNotVouchForEachOther`, `Custody.AMajorityOfNewMachinesIsNoNewPlant`.
