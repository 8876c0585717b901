# A scan dropped a command whose receipts had two doubtful dates

Found by the swarm.

**How it showed.** An export lacked one command, in one of 228 trials of `ScannedSwarm`, with clocks hours apart.

**Cause.** It came with [the fix of the order](export-out-of-order-after-a-gateway-restart.md), and was never released. The distant receipt had given way to the command's own row. The near one took it for given, and the command's row then took the near one for given.

**Fix.** No row takes notice of one that gives way to a third. The first try ignored only distant ones, and the swarm then found a gateway's row that lay near both the receipt and the command.

**Cost.** None.

**Test.** `RowWindow.GivesACommandWhoseReceiptsHaveTwoDoubtfulDatesFarApart` and `GivesACommandWhoseReceiptGivesWayToItThoughItIsNearTheGatewaysRow`.
