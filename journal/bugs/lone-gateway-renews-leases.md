# A gateway that could store nothing kept its flows admitted

- **Found by** the tester of the record, a model.
- **How it showed.** Sensors whose only gateway was cut off from its peers were marked after 2.3 to 3.9 s.
- **Cause.** Heartbeats need no disk, so they renewed the leases until the devices gave the gateway up. The rule for gateways that are not ready looked only at the plant as a whole.
- **Fix.** A flow is marked 1.25 s after its own gateway was last ready, unless it has been heard through a ready one since. The cause reads `gateway_lost`.
- **Cost.** A slow flow whose gateway is not ready for that long is marked, even if it had nothing to send.
- **Tests.** `WiredFaults.HeartbeatsThroughAGatewayThatCanStoreNothing*`.
