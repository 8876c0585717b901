# An export waited for a slow or stalling gateway

Found by a tester, a model, on real processes.

**How it showed.** With 15 ms for each read of one disk, an export took 7 to 16 s in place of 1. With a gateway that kept stalling, it took over 60 s.

**Cause.** A scan kept pace with every gateway that still pulsed. Queries of single flows had been mended, but `history` without names is a scan.

**Fix.** If the others have waited 100 ms for one gateway, and their answers have no gap without it, the scan goes on. It waits again as soon as they have one.

**Cost.** Rows that only that gateway has, and that were so never acknowledged, may come late or not at all.

**Test.** `FeedTest.AnExportWaitsForASlowDiskOnlyIfTheOthersMayLackRows` and `ScannedHistory.AnExportDoesNotWaitForAGatewayThatKeepsStalling`, which was a known issue.
