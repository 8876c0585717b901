# An export repeated a command that two clocks had dated

Found by the swarm.

**How it showed.** `ScannedSwarm` with seed 7: an export had two commands twice. The controller had dated its rows of them 20 minutes after the gateway's.

**Cause.** A scan joins a command's rows only if they are within `RowWindow::reach`, or if one names the other's date. Only receipts name other dates. So the gateway's `carried` row gave the command, and was forgotten, and the issuer's row gave it again. A query joins rows by serial, and was right.

**Fix.** A scan remembers the serials that it has given, and the commands that it gave before their issuer's row had its turn (`GivenCommands`). It drops only what it has itself given, so this can lose no command. A second controller's command with the same serial is still given.

Letting the gateway's row give way would have helped only while both rows are in hand, as they happened to be here.

**Cost.** A run of serials and at most 1,000 early commands for each valve, in the reader's memory. If the gateway's row went out before the issuer's was fetched, the export keeps its outcome, `unknown` or `confirmed`, where a query has the issuer's.

**Left.** A cursor does not hold this memory, so a follower that restarts between the two rows can still repeat the command.

**Test.** `DistantRowsOfACommand`, and that seed of `ScannedSwarm`.
