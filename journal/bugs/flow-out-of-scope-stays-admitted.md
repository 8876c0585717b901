# A flow that left a limited controller's loop stayed admitted

Found by a tester, a model, on real processes.

**How it showed.** After `apply` had changed the flow's loop, 39 of 39 readings were `good`, though nobody had it open.

**Cause.** Gateways dropped the controller's closing grant, row and checkpoint by its new scope.

**Fix.** A closing grant always passes, since it only ends the client's own. Rows and checkpoints of a flow pass for 5 s after it has left the scope.

**Cost.** A limited client can write a former flow's history for those 5 s. If it is paused for longer, its `closed` row is still dropped, and the gateways write `degraded`.

**Test.** `Permits.AClientMayCloseAFlowThatHasJustLeftItsLoopAndNothingMore`.
