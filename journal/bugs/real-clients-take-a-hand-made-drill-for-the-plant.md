# Real clients took a drill's gateways for their own

- **Found by** a tester, a model.
- **Showed as** 100 of the drill's readings, and 3 false receipts of 3.
- **Cause.** TLS compared the drill's word in one direction, and only for gateways. The copy also kept the real ports.
- **Fix.** Every listener ends the handshake at the first message unless both ends are a drill's or neither is. A new drill draws its own ports. `PUNCTUAL_ACCESS` of the real plant no longer stands in for a drill that is named. See [the design](../drills-and-targets.md).
- **Cost.** A drill needs an air, devices and clients of its own.
- **Test.** `Tls.JoinsADrillOnlyToADrill`, `test_right_plant.Drills`.
