# History warned of the wrong seconds of a controller's commands, and for good

Found by testers, who are models, on real processes.

**How it showed.** Two gateways of three were killed, and the controller ended 8 s later. After their return history had all 66 commands, but said that some might be missing, and named the controller's end and not the crash. A cut that had healed left such a warning too.

**Cause.** The gateways did not know how far a controller had written its rows, so they guessed from who had failed. And a stored warning could not be taken back.

**A fix that failed.** 5f265dbc did not count a failure if a survivor had heard the controller more than 4 s later. That took away the only warning of [a real loss](lone-gateway-forgets-carried-commands.md), and was undone: to be heard is not to have written.

**Fix.** A controller [says at each beat how far it has written](../carried-commands.md#the-controllers-word). A warning runs from there to 2 s after the last failure, is not stored if that word has passed the failures, and is withdrawn if it passes them later.

**Test.** In `CarriedCommand`: `IsNotDoubtedForGatewaysThatFailedLongBeforeItsController`, `IsNotDoubtedIfItsControllerLeftWhileTwoGatewaysWereOff`, `IsNoLongerWarnedOfOnceSuchACutHasHealed`, and, for the warnings that must stay, `IsDoubtedAtTheGatewaysFailureIfItsControllerNeverWroteThoseRows` and `IsStillWarnedOfAfterSuchACutWhileItsControllerHasNotWritten`. The fixture's client now gives that word, as a controller does. `RowWindow.LeavesOutJustTheWarningThatHasBeenWithdrawn` covers exports.

**Nearby.** A gateway that had failed took any peer that answered for one that had its copies, even one with a new disk. In a plant of two, a power cut and one new disk then gave no warning. Now a peer must know of that controller: `CarriedByOneOfTwo.IsWarnedOfAfterABlackoutThatCostsTheOtherItsDisk`.
