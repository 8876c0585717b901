# Modbus said `good` of a value that the valve no longer had

Found by the connectors' tester, a model.

**How it showed.** After `punctual send --take-over` had moved a slow valve, its registers kept the server's own last value, as `good`.

**Cause.** The registers learn only of the server's own commands, and losing the valve did not make them stale.

**Fix.** It does now, until the valve confirms a later write. No cost.

**Test.** `test_a_value_is_stale_once_another_controller_has_had_the_valve`.
