# `watch` showed a refused valve going back to `pending`

**Found** by a tester, a model. It did so whenever a controller opened a valve that had had none.

**Cause.** `Mirror::stepped` kept to the table of states only after `admitted` and `degraded`.

**Fix.** A refused flow stays so until its keeper has decided.

**Cost.** None.

**Test.** `SlowLink.ARefusedFlowStaysSoWhileItsNewKeeperHasYetToDecide`.
