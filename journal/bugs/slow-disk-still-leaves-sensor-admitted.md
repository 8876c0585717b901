# A slow disk leaves a slow sensor admitted if the wire is slow too or a gateway is off

- **Found by** a tester, a model.
- **How it showed.** A sensor had a period of 20 s and D = 250 ms. With disks and wires of 170 ms each, it was marked after 20.7 s, once a promised reading had missed. With one gateway off, the mark took 3 to 5 s if another synced in 400 ms, and 6 to 7 s if that disk hung.
- **Cause.** `too_far_gateway` and `disks_are_too_slow` each compare only their own delay with D. While a gateway is unheard, `WiredDelays::beat` caps the second disk's delay by the mean wait of finished batches, which rises slowly or not at all.
- **Fix.** None yet: the bug is open.
- Cost: none.
- **Test.** `LateStates.KnownIssueASlowSensorIsMarkedLateIfDiskAndWireExceedItsDeadlineOnlyTogether`, an expected failure. With its fake gateways the mark takes two periods, 39.9 s. The case with a gateway off has no test.
