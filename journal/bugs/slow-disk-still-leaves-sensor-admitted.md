# A slow disk leaves a slow sensor admitted if the wire is slow too or a gateway is off

- **Found by** a tester, a model.
- **How it showed.** A sensor had a period of 20 s and D = 250 ms. With disks and wires of 170 ms each, it was marked after 20.7 s, once a promised reading had missed. With one gateway off, the mark took 3 to 5 s if another synced in 400 ms, and 6 to 7 s if that disk hung.
- **Cause.** `too_far_gateway` and `disks_are_too_slow` each compare only their own delay with D. While a gateway is unheard, `WiredDelays::beat` caps the second disk's delay by the mean wait of finished batches, which rises slowly or not at all.
- **Fix.** `WiredDelays::too_slow` compares the sum with D, or with a receipt's time, and the mark names the larger part. An unheard gateway's disk counts only while another gateway's pulse lists it as a peer.
- **Cost.** None.
- **Tests.** `LateStates.ASlowSensorIsMarkedInTimeIfDiskAndWireExceedItsDeadlineOnlyTogether`, which took 39.9 s, `WiredFaults.ThatDiskCountsOnlyWhileAnotherGatewayReachesIt` and `WiredFaults.AWireThatLeavesTheDisksTooLittleTimeIsNamed`.
