# A rehearsal's revocation came back after the operator had taken it out

- **Found by** a tester, a model.
- **Showed as** a real client that was turned away for good.
- **Cause.** The fix that copies revoked names each second put it back, between the two steps that `--revoke` advised.
- **Fix.** A run copies only the names that were written by hand into gateways' folders, and the advice has the `drill` file first. Copying only at a change was tried first, and still lost to an operator who was quicker than a second.
- **Cost.** None.
- **Test.** `RestoredState.DoesNotPutBackANameThatTheOperatorHasTakenOutOfTheCopy`.
