# One lost disk was put on record as a loss beside its own departure

**Found by** the operator's tester, a model.

**Showed:** a dead gateway was taken off the list and put back before the plant had run so, and started on a new machine. No row was missing, but `history` exited 1 for good, and spoke of damage (3 of 3).
**Cause:** a disk in doubt counts as a loss beside each open departure, and that included its own.
**Fix:** its own is left out. A row's two copies are never under one address, and a second lost disk still records its own doubt beside that departure.
**Test:** `Departures.OfAGatewayThatIsBackOnANewMachineCostOnlyThatOneDisk`.
