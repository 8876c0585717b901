# The last reading stayed good under new units

Found by the tester of the connectors, a model, on real processes.

**How it showed.** A slow sensor had read 51 bar. After `apply`, the page and the registers gave 51 kPa.

**Cause.** Both kept the old bytes, and unpacked them with the new format.

**Fix.** The bytes keep their label, so the value is a fault until the next reading. See [the design and its costs](../labelled-payloads.md).

**Test.** `ChangingValues.*`, which reads the process image just after each change, and `Start.LeavesOutAValueInFormerUnits`.
