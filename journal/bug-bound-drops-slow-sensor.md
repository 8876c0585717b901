# Forwarding by bounds dropped nearly every reading of a slow sensor

Found by the mesh tester, a model, on live processes. It came with [forwarding by bounds](bug-forwards-without-a-fitting-bound.md) (db64f98).

**How it showed.** A quiet line, with no fault. A 1 Hz sensor four hops out has D = 100 ms and q = 0.9. Its relays also carry a patient sensor, 64 bytes every 100 ms,
and one of them is a valve that is commanded every 50 ms. On four live plants 1, 4, 2 and 3 readings of 46 arrived, and the flow was never admitted. Under f5a17a5, 33 to 40 arrived.
The flow is marked, so no window is overdrawn, but its reason blames interference or overload.

**Cause.** The source drops each reading as `no_bound_fits` with all 100 ms left, since its neighbours' bounds are 114 ms and 127 to 151 ms. Those come from the delay that a neighbour tells,
which includes waits for appointments that a hurried reading would leave. The second bound, for contending, counts only at a neighbour that is under 30% used, and the patient flow
holds the parent at 32%. So no hurried reading goes, and nothing can show the bound to be wrong.

**Test.** `SlowSensorBehindBusyRelays` in `tests/cases/test_slow_sensor.py`, which is expected to fail.
