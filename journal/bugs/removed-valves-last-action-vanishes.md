# The fail-safe action of a removed valve could vanish with no warning

Found by a tester, a model, and by reading.

**How it showed.** A valve that was removed together with its device failed safe, and history had neither the action nor a warning. The same held for a device that restarted without a valve which had left the lists.

**Cause.** No gateway takes a removed device's key, and a device reports only for valves that it has opened. Clients warn of a valve that has yet to report, but only while it is listed.

**Fix.** Taking a removed device's key for a while longer would undo its revocation, so history warns. If a removed valve's last receipt has no action after it for 5 s, the gateways store a warning from that receipt until then, and withdraw it if an action is reported later.
In a plant of over three gateways, one may have an old receipt and none of what followed. So they first tell each other what they have of such valves.

**Cost.** An export of that time exits with 1 for good, unless it leaves out the valve. A valve that was removed in this way under an earlier release gets its warning at the upgrade, and that runs until the upgrade.

**Left.** A device still does not send the saved actions of a valve that it no longer opens. They would need the flow's name and row, which its file no longer has. `FailSafeReports.KnownIssueOfAValveThatItsDeviceNoLongerOpensAreNeverSent` shows that.

**Test.** `RemovedValve.*`.
- **Then** its tester, a model, showed that the warning ended 5 s after the removal, while a valve with a long watchdog moved later. It now lasts until the watchdog of the last lists that had the valve has run out. A gateway that has started since does not know that watchdog, and an export's warning does not name the valve. `RemovedValve.WithALongWatchdogIsWarnedOfUntilThatHasRunOut`.
- **Still open,** found by the next tester: all gateways restart within 5 s of the removal. The watchdog would have to be in the valves' note, and that note saved at a removal. `KnownIssueIsNotWarnedOfUntilItsWatchdogIfAllGatewaysRestartAsItGoes`.
