# A proposal to remove a flow was dropped without a word

- **Found by** the clients' tester, a model.
- **Showed as** an empty `change_waiting` after another change had come first.
- **Cause.** Only flows whose format the proposal changed were told.
- **Fix.** Every listed flow is told whose row, format or device's key the proposal would have changed or removed. A flow that it would have added has no status to tell.
- **Cost.** None.
- **Test.** `Status.AProposalToRemoveAFlowIsNotDroppedWithoutAWord`.
