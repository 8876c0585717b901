# A controller that reopened a valve took its own receipt for a rival's

- **Found by** a tester of valves, a model.
- **Showed as** 2.4 s without charge, and a watchdog that fired, with no fault.
- **Cause.** Any new serial of a valve that the controller did not hold meant a rival at work.
- **Fix.** Its own term is left out.
- **Cost.** None.
- **Test.** `Charge.TakesNoReceiptOfItsOwn*`.
