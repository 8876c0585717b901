# A replaced transmitter's budget was never saved again

- **Found by** the model that fixed the other faults of budgets, from the code.
- **Showed as** a full budget after a restart of the controller, on the bench.
- **Cause.** Gateways keep the checkpoint with the highest serial, and new hardware starts with lower ones.
- **Fix.** A sensor's checkpoint is numbered above every one that its writer has seen, and has the real serial inside.
- **Test.** `Budgets.ThoseOfAReplacedTransmitterAreSavedThoughItsSerialsAreLower`.
