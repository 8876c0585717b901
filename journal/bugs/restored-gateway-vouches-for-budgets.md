# A gateway from a backup counted as whole

- **Found by** the tester of clients' records, a model.
- **Showed as** 117 promised misses of 100, when a controller started with a restored gateway and one that had been off. One flipped bit in a note of checkpoints did the same.
- **Cause.** The gateway knew that its folder was a copy, and doubted its history, but not its checkpoints. The controller also ignored the true checkpoint when the third gateway brought it, since it had promised by then.
- **Fix.** A copied folder is mended like [an empty disk](empty-disk-vouches-for-budgets.md). A predecessor's account is [taken in whenever it comes](returned-primary-forgets-sensor-budget.md).
- **Cost.** If most gateways start from copies and the controller starts too, as after a whole state folder is restored or moved by copying, no flow is promised for 2,000 messages.
- **Closed later.** An older disk in a gateway's own folder is [found by any witness](../custody-by-store-id.md), and checkpoints are [confirmed after their sync](../checkpoints-synced.md). A rollback with no witness is a limit, as shown below.
- **Test.** `Custody.AGatewayFromABackupIsWholeOnlyWithTheCheckpointsOfEveryMajority`, `Custody.ADamagedNoteIsMendedLikeAnEmptyDisk` and `Custody.AnOlderDiskInAGatewaysOwnFolderIsNotWholeIfAWitnessIsLeft`. The limit has `Budgets.*DisksThatAllGoBackInTimeRefillABudget`.

## A disk that is rolled back in place

**No rule of the gateways or the controller can cure it and also promise after a power cut.** Take gateways A, B and C, of which B is off, and an image of A's whole machine. Two things may follow.

1. At the instant of the image, A, C and the controller lose power. Nothing more is promised.
2. They run on, spend a budget and save that on A and C. Then they lose power, and A is put back to the image.

Now A, B and a new controller start. In both cases they hold the same bytes, and their clocks show the same time. The sensor's serials are the same too, since it goes on sampling with no controller.
So they act alike. If they promise in the first case, they overdraw the window in the second. With all three rolled back, the same holds with no gateway off.

**Tried: doubt at every start.** A gateway that was not at its first start was not whole until it had copied its peers' checkpoints. That cures `Custody.KnownIssueAnOlderDisk*`, and fails 21 other tests of the 445 of the gateway, the stories and the swarm.
Twelve pin the present rule of custody. But it also makes a plain power cut a loss of all budgets: in `Restarts.AllGatewaysAreOffForTenMinutes` 13 sound flows stay `budget_spent`, and in the swarm's seed 24, 35. That lasts 2,000 messages, or 33 minutes at 1 s. It was not kept.

**What a fix would take,** by argument alone:

| way | cures | price |
|---|---|---|
| a counter outside the image that can't go back, raised before checkpoints are confirmed | all | hardware at each gateway, and a sync before each promise |
| each device notes on its flash, and reports, the last serial that it sent or took under a promise | most, since a device hears of an admission late | a new version of the air, and writes that the flash may not bear |
| a starting controller reads one more gateway than meets every majority | one disk that has gone back | with three gateways and one off, no promise after a controller's start |
| custody heeds a peer that knows of a life that the disk does not list, as history does | an image from before a start that a peer in reach has seen | small, but it cures neither case above |
