# A ticker that called `finish` and `stop` never ended while the gateways were away

**Found by** the third tester of clients and connectors, a model, in [an earlier fix](finish-in-a-listener-drops-the-last-command.md).

**Showed:** a watchdog that gives up at every tick still ran 20 s later, and ignored SIGTERM. With a tick of 1 ms its stack overflowed.
**Cause:** each tick began a duty with a new limit, which was waited for inside the wait for the one before.
**Fix:** one wait serves all duties, and ends at the latest limit of those that it began with.
**Cost:** a second client's `finish` that begins during the first one's has only what is left of that patience.
**Test:** `Loop.EndsThoughEveryTickBeginsALastDutyThatCannotBeDone`.
