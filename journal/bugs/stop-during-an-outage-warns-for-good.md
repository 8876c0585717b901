# A controller that ended while two gateways were off made history warn for good

Found by a tester, a model, on real processes. **Fixed for a controller that is killed, and open for one that stops in order.**

**How it showed.** Two gateways of three were killed, and the controller ended 8 s later. After their return history had all 66 commands, but said that some might be missing.

**Cause.** A gateway that starts with a controller's valves in its note counted as having failed with that controller, however long the others had gone on hearing it.

**Fix.** Each failure has a time. It does not count if a gateway that has not failed, and that answers, heard the controller more than 4 s later.
Comparing with the last time at which any gateway heard it would be wrong: if the last gateway fails with the controller, it alone had the last commands.

**What is left.** The survivor forgets a controller 6 s after an orderly stop, and then can't speak for it. Two remedies were considered and not built:

- Taking a peer's ignorance as proof would drop a true warning if that peer had been split off since before the controller started.
- Keeping the controller in the survivor's pongs would make the returning gateways write `degraded` after its `closed`. So pongs need a new field for controllers that have left in order.

**Cost.** None in speed or formats. A gateway whose disk had stalled for over 4 s before it failed is cleared too, unless a survivor saw its link end.

**Test.** In `CarriedCommand`: `IsNotDoubtedForGatewaysThatFailedLongBeforeItsController`, `IsWarnedOfIfTheLastGatewayFailsWithItsControllerLongAfterTheOthers`, and `KnownIssueIsDoubtedIfItsControllerLeftWhileTwoGatewaysWereOff`, which is expected to fail.
