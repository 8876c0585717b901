# A controller's clock made the present count as trimmed

**Found by** the storage tester, a model.

**Showed:** at the size limit, with the controller an hour ahead, a gateway declined 6,498 of the 6,889 readings that it had missed.
**Cause:** a segment was dated by its latest row, and a controller dates its own rows. Each trim then moved the horizon to now.
**Fix:** a controller's rows have no say in a segment's date. Their times are remembered apart, and warn only a query of the future.
**Cost:** none found.
**Test:** `OneWrongClock.OfAControllerStopsNoRepairAtTheSizeLimit`.
