# An OPC UA caller that hung up kept a valve for good

- **Found by** a tester, a model.
- **Showed as** a restarted controller that was refused its valve 45 s after the caller had gone.
- **Cause.** The request's task was cancelled while it waited, and only that task ended a new hold.
- **Fix.** `bridge::WriteDispatcher` opens only a valve that is free, and gives it up by the clock. No hold belongs to a request.
- **Cost.** None.
- **Test.** `test_writes.Writes.test_a_caller_that_hangs_up_keeps_no_valve`, and `QueuedWrites.EachRefusalHasItsReasonAndOpensNoValve`.
