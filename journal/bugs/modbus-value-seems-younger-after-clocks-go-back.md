# Modbus served a stale value as good once the gateways' clocks had been set back

- **Found by** a tester, a model, from the manual's own words. It is K123.
- **Showed as** an age of 2.4 s for a reading that was over 5.1 s old, after a step of 3 s back and a start of the server.
- **Cause.** The age was the gateways' present date less the row's, and those were dates on either side of the step.
- **Fix.** No date gives an age any more. The gateway that heard a value [remembers it](../modbus-maps.md#what-gateways-remember) by its monotonic clock.
- **Not taken.** Gateways tell of their last eight steps, so the server could have undone those. But they see no step that is made while they are all off, and a date within the repeated stretch has two meanings.
- **Cost.** If that gateway is away, is of 0.3.0 or has restarted since, a value from before the server's start is `stale` and has no age until the flow's next reading.
- **Tests.** `test_a_value_seems_no_younger_once_the_gateways_clocks_are_set_back` steps the real programs' clocks, and fails without the fix. Also `StartAfterAStep.*` and `ArrivalMemory.*`. The expected failure that they replace stepped no clock.
