# A budget was forgotten with the gateways that had it

- **Found by** the fault swarm, and listed as a limit. A model that read the code found that no disk need be lost, and the tester of clients' records, a model, showed it live.
- **Showed as** 156 promised misses of 100.
- **Cause.** No checkpoint, or an old one from the first gateway to answer, read as budget left. Checkpoints were never confirmed or copied between gateways.
- **Fix.** A controller reads enough whole gateways to meet every majority, and an unknown past is a spent budget. Gateways copy each other's checkpoints whenever their link comes up. See [budgets-by-majority.md](../budgets-by-majority.md), also for the cost. At first that [held only in the simulator](empty-disk-vouches-for-budgets.md).
- **Test.** The stories `Budgets.AControllerThatRestartsWithTheOtherHalfOfTheGatewaysKeepsTheWindow` and `Budgets.WithAllDisksLostItCountsAsSpentForOneWindow`, `LostCheckpoints.*` and `Custody.*`.
