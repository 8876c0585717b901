# Closing a flow dropped the promised readings that were still in the mesh

- **Found by** the tester of the record, a model.
- **How it showed.** 19 and 27 readings were lost in 16 closings, with no fault.
- **Cause.** [The fix for readings after a closing](reading-after-close.md) went by `uncertainty`, which is a reading's whole time in the mesh.
- **Fix.** The latest time of sampling allows one step of the air's time code for each hop of the sensor's reported path: D / 128, and at least 1 ms.
- **Left open.** A reading from within those steps before the closing is still dropped, since it can't be told from one just after. A hop whose doubt about its radio's clock exceeds a step can let one from just after through.
- **Cost.** None.
- **Tests.** `Delivery.AReadingThatWasStillInTheMeshAtTheClosingIsHandedOver`. `LateStates.KnownIssueAReadingFromJustBefore*` shows what is left.
