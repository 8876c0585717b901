# A gateway from a backup counted as whole

- **Found by** the tester of clients' records, a model.
- **Showed as** 117 promised misses of 100, when a controller started with a restored gateway and one that had been off. One flipped bit in a note of checkpoints did the same.
- **Cause.** The gateway knew that its folder was a copy, and doubted its history, but not its checkpoints. The controller also ignored the true checkpoint when the third gateway brought it, since it had promised by then.
- **Fix.** A copied folder is mended like [an empty disk](bug-empty-disk-vouches-for-budgets.md). A predecessor's account is [taken in whenever it comes](bug-returned-primary-forgets-sensor-budget.md).
- **Cost.** If most gateways start from copies and the controller starts too, as after a whole state folder is restored or moved by copying, no flow is promised for 2,000 messages.
- **Still open.** An older disk in a gateway's own folder, or a whole machine that is rolled back, looks like one that was off. So does one that lost power between confirming a checkpoint and its sync.
- **Test.** `Custody.AGatewayFromABackupIsWholeOnlyWithTheCheckpointsOfEveryMajority`, `Custody.ADamagedNoteIsMendedLikeAnEmptyDisk`, and, expected to fail, `Custody.KnownIssueAnOlderDiskInAGatewaysOwnFolderCountsAsWhole`, `Custody.KnownIssueAGatewayThatLostAConfirmedCheckpoint*` and `Budgets.KnownIssueDisksThatAllGoBackInTimeRefillABudget`.
