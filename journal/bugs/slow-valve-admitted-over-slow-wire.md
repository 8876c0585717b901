# A slow valve stayed admitted over a wire that was slower than its deadline

- **Found by** a tester, a model.
- **How it showed.** The wire to the gateways took 400 ms, and D was 250 ms. Valves stayed admitted for up to 30 s, until a command missed. The mark then blamed interference.
- **Cause.** The controller measured what the wire takes from a reading, but not from a command.
- **Fix.** `WireLag` measures both, from the beats that pulses echo. A way down is dearer by its wire, so commands leave a distant gateway. A valve is marked, for the wire, if its best way takes over D.
- **Not chosen.** The plain round trip is simpler. But a delay on the way back costs commands nothing for up to 5 s, so a controller that was briefly behind would have marked every valve.
- **Cost.** None.
- **Tests.** `WiredFaults.AnIdleValveIsMarked*` and `WiredFaults.CommandsLeaveAGatewayWhoseWireIsSlow`. The known issue's test delayed only the way back, and so asked for a mark while commands were still on time.
