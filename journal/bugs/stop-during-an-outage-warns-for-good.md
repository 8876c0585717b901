# A controller that ended while two gateways were off made history warn for good

Found by a tester, a model, on real processes. **Open. A fix for a killed controller, 5f265dbc, was undone.**

**How it showed.** Two gateways of three were killed, and the controller ended 8 s later. After their return history had all 66 commands, but said that some might be missing.

**Cause.** A gateway that starts with a controller's valves in its note counted as having failed with that controller, however long the others had gone on hearing it.

**The fix that was tried.** Each failure has a time. It does not count if a gateway that has not failed, and that answers, heard the controller more than 4 s later.
Comparing with the last time at which any gateway heard it would be wrong: if the last gateway fails with the controller, it alone had the last commands.

**Why it was undone.** The next tester killed the valve together with the two gateways, and the controller 8 s later. In 4 of 6 runs history lacked the valve's last obeyed command, and with that fix it gave no warning. 0.4.0 has that silent loss too.
By reading, the survivor forgets its copy after D + 3 s because it still hears the issuer, whose row waits behind a batch that a lone gateway never answers. A gateway that is alone should keep its carried commands. That is not built, and the loss has no test of its own.
The warning that is back covers the controller's end, and not the crash, so a narrow query can still miss it.

**What the fix left.** The survivor forgets a controller 6 s after an orderly stop, and then can't speak for it. Two remedies were considered and not built:

- Taking a peer's ignorance as proof would drop a true warning if that peer had been split off since before the controller started.
- Keeping the controller in the survivor's pongs would make the returning gateways write `degraded` after its `closed`. So pongs need a new field for controllers that have left in order.

**Test.** In `CarriedCommand`: `IsWarnedOfIfTheLastGatewayFailsWithItsControllerLongAfterTheOthers`, and two that are expected to fail: `KnownIssueIsDoubtedForGatewaysThatFailedLongBeforeItsController` and `KnownIssueIsDoubtedIfItsControllerLeftWhileTwoGatewaysWereOff`.
