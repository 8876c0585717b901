# An orderly stop lost a valve's unreported fail-safe actions

**Found** by live tests that restart a plant, whose history then warned. Their harness had been changed to delete the valves' notes, which a tester, a model, pointed out.

**Cause.** Actions waited only in memory. `run` stops the gateways before the devices, and a valve that failed safe at its start reports only once the mesh has formed.

**Fix.** `DeviceClient` leaves them in a file as it is destroyed, and the next one reports them with their ids and true times. The harness keeps the notes again.

**Cost.** One more file. It counts only until the machine restarts, since no other clock can be trusted to measure the stop. History then warns, as before.

**Test.** `FailSafeReports.OutlastOrderlyStopsWithTheirTrueTimes`, `BequestFile.*`, and the live tests that restart a plant.
