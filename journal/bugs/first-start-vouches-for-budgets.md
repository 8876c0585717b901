# A gateway's first start vouched for budgets that it never had

- **Found by** the tester of the record, a model, on real processes, in two ways.
- **Showed as** 156 promised misses of 100 after one new machine and one empty disk, in 5 runs of 9. And as 117 of 100 after a dead gateway was replaced under a new name.
- **Cause.** A first start was whole unless a peer knew of an earlier life at its address. [The earlier fix](new-machine-vouches-for-budgets.md) let it take that word back, but a peer with an empty disk had become whole on it, for good.
  A new name has no earlier life, though majorities of the old list have confirmed checkpoints without it.
- **Fix.** A first start is whole only in a new plant, and until that is settled it sends peers `FirstStart`, which makes nobody whole.
  - A gateway of the first list settles it when a majority knows of no earlier life. A peer that lacks checkpoints shows that the plant has run, as an earlier life does.
  - One that was added later copies from enough whole peers, as an empty disk does. If all the others are whole or were added with it, nothing can be missing, so a list that is edited before the plant's first start costs nothing.
- **Not taken.** To say nothing until the gateway goes on the air is too weak: it does so on the word of the empty disk alone.
- **Cost.** A gateway of the first list that starts for the first time while another has an empty disk may put a loss on record that was none. A plant with a renamed gateway promises only once that has met enough whole peers.
- **Wrong guess.** The first test tried all six orders of starting, and passed without the fix. The new machine has to meet the empty disk before it meets the other.
- **Test.** `Custody.ANewMachinesFirstWordDoesNotMakeAnEmptyDiskWhole`, `Custody.ANewMachineThatHasMetOnlyAnEmptyDiskIsNotWhole`, `Custody.AGatewayThatIsAddedIsWholeOnlyWithTheCheckpointsOfEveryMajority`,
  and for a sound plant `Custody.GatewaysThatAreAddedBeforeThePlantHasRunLoseNothing`.
