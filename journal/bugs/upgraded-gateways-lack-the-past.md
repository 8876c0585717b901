# After an upgrade, a state folder from a backup revived a key and reused a flow's number

Found by the operator's tester, a model.

**How it showed.** Under 0.1.0 a device was replaced and then removed. After the upgrade and an `apply`, the state folder went back to a backup. The revoked transmitter was heard again. From 904b622, a new flow also had a removed one's history.

**Cause.** Stores of 0.1.0 have no past. The state folder had it, but it travelled only with a change of lists. And `catch_up` took the gateways' silence about a device to mean that the backup's count was the last.

**Fix.** A past that the gateways lack is worth a version of its own, so `apply` and `provision` deliver it, and the upgrade's steps end with `apply`. If the gateways are ahead and know nothing of a device that the folder has had,
its count jumps above any that the column allows.

**Rejected.** Having a gateway work the past out from the old lists in its folder: that gives the first key, and would pass for the last.

**Cost.** One version at the upgrade, and a large `hardware` in `apply`'s difference for such a device.

**Left.** If the state is lost before that `apply`, nobody knows the names of the flows that 904b622 removed, and a new flow can get such a number. Flow numbers are too few for a jump. The stores' serial blocks would show which were used; there was no time to try that.
A `provision` from such a backup with no gateway in reach makes no jump either.

**Tests.** `UpgradedPlant.*`, of which `KnownIssueGivesNoFlowTheNumberOfOneThatNobodyRemembers` and `KnownIssueRevivesNoKeyFromABackupWithNoGatewayInReach` are expected to fail.

**Since.** [Going by a majority](../lists-by-majority.md) closed what was left here, and names the tests that took the place of the expected failures.
