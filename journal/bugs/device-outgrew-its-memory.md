# A device's state outgrew its 128 KiB

**Found** by the CI: three `DeviceMemory` tests failed. A device with 64 valves had had 0.3 KiB to spare.

**Cause.** The noise meter got a second table of samples, of 1.6 KiB, and each valve's reporter and fail-safe log got a few more fields.

**Fix.** The meter holds its tables only during a survey or a scan. A valve shares its reporter's copy of the flow's row, and keeps only the parts of its context that it uses.
No decision of the protocol changes.
The pilot's records of `faults`, `interference` and `full-alarm` are the same as before, but for their wall time.

| KiB at 60 s | before | after | limit |
|---|---|---|---|
| 64 valves | 131.3 | 123.1 | 128 |
| 16 valves on a crowd's only relay | 131.5 | 127.0 | 128 |
| 64 valves there (a known issue) | 205.1 | 196.8 | 200 |

**Still open.** A scan takes 1.6 KiB while it lasts, and a survey twice that, so that relay is over its memory if it scans in that state. See [relay-over-its-memory.md](relay-over-its-memory.md).

**Tests.** `DeviceMemory.*`.
