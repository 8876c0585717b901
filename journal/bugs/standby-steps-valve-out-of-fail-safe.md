# A standby was told to go on from a command that its valve had left

**Found** by a tester, a model. After a power cut of the primary and the gateways, `last_confirmed` was 80, 6.7 s after the valve had gone to 0.

**Cause.** The command was dropped only once the valve's report had come, which can take 32 s. The watchdog was not looked at.

**Fix.** `ValveState::describe` gives no command once the watchdog has run out since its receipt. See [the design](../valve-state.md).

**Cost.** A standby that heard no receipts for a watchdog's time, as in a split, gets no command to go on from, though the valve may stand at one.

**Test.** `ValvesState.ACommandIsNoPositionOnceTheWatchdogHasRunOutThoughNoReportHasCome`.
