# An OPC UA caller with `--only` read every flow

- **Found by** a review by a model.
- **Showed as** a stated limit of 0.4.0 (N42).
- **Cause.** All reads went by the server's credential alone.
- **Fix.** Read, Browse, TranslateBrowsePaths, HistoryRead and every notification ask the caller's grant, which follows the lists. A node outside it is `BadNodeIdUnknown`.
- **Cost.** Such a caller may need a wider credential after the upgrade.
- **Test.** `test_rights.Rights.test_a_caller_with_a_scope_sees_only_the_flows_that_are_in_it_now`.
