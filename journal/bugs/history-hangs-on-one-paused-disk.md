# One hanging disk hung every history query

**Found by** a tester, a model.

**Showed:** `punctual history` waited for as long as one of three disks did, though two gateways had answered.
**Cause:** a gateway said that it was still searching whether or not its reads came back, and the client waited for it.
**Fix:** after 2 s without an answer to a read, a gateway replies at once with what it has, and says that its disk does not answer. It counts ticks, since a paused process is no hanging disk.
**Cost:** a disk that takes over 2 s for one read counts as a gap.
**Test:** `Standing.ADiskThatHangsSaysSoInsteadOfKeepingAQueryWaiting`.
