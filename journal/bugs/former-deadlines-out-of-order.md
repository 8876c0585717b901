# Three more ways to lose the deadline that a sensor still has

**Found by** the third tester of clients and connectors, a model, in [the fix before](returning-gateway-evicts-former-deadline.md).

**Showed:** a sensor went silent when a gateway that had missed two changes started from its new files, when `propose` skipped a version, and when its flow was removed and put back.
**Cause:** only three former deadlines are kept, and which are the latest was guessed from the two directories' versions. That guess had been mended twice. A removed flow kept none.
**Fix:** each former deadline has the last version that had it, so any two directories merge to the same ones. A removed sensor's flow keeps its own.
**Cost:** a removed flow takes up to four more entries in the directory.
**Tests:** `FormerDeadlines.*`.
