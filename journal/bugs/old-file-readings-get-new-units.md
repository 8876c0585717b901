# An old file's readings in bar were published as good kPa

Found by the tester of the connectors, a model, on real processes.

**How it showed.** After `apply`, MQTT said 50.53 kPa and history 50.53 bar for one serial.

**Cause.** Readers gave today's units to any payload whose types fitted.

**Fix.** A reading is sealed with its file's meaning, and is a fault under any other. See [the design and its costs](../labelled-payloads.md).

**Test.** `ChangingValues.*` and `ChangedUnits.*`.
