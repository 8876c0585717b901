# Closing a flow dropped the promised readings that were still in the mesh

- **Found by** the tester of the record, a model.
- **How it showed.** 19 and 27 readings were lost in 16 closings, with no fault.
- **Cause.** [The fix for readings after a closing](reading-after-close.md) went by `uncertainty`, which is a reading's whole time in the mesh.
- **Fix.** The latest time of sampling allows one step of the air's time code for each hop of the sensor's reported path: D / 128, and at least 1 ms.
- **Left open.** A reading from within those steps before the closing is still dropped, since it can't be told from one just after. A hop whose doubt about its radio's clock exceeds a step can let one from just after through.
- **What holds.** The application is told nothing false. It is not handed one reading of a flow that it has just closed, and history has that reading.
- **Why no design can close that band.** The sensor learns of the closing only later, and two clocks that are compared over a path of unknown delay agree only to some e > 0. Take one run with a reading e / 2 before the closing, and one with it e / 2 after,
  whose clock and delays are shifted to match. Both ends see the same in both, so they must hand over both or neither. One breaks "closed flows get what was sent while admitted", the other "nothing is carried once closed". Finer ages on the air would only narrow the band.
- **Not built.** [Marking the flow at the call, and closing it one band later](../checked-limits.md), would avoid the choice. But every closing would then raise a false mark, and `close` would no longer take effect at once.
- **Cost.** None.
- **Tests.** `Delivery.AReadingThatWasStillInTheMeshAtTheClosingIsHandedOver`. `LateStates.KnownIssueAReadingFromJustBefore*` shows what is left.
