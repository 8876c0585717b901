# A standby kept a gateway serving that the primary could not reach

Found by a tester, a model.

**How it showed.** With the wire between the primary and one gateway cut, that gateway kept its cell, and the primary got nothing from it for good. Without a standby, the devices moved.

**Cause.** Any client that may command counted as the controller.

**Fix.** A pong lists the controllers that its gateway hears, and which of them have lately claimed a valve there. A gateway withdraws if a peer hears such a one, and it hears none. It goes by instance, since claims reach only some gateways. Counting controllers instead would have let any second commander with a partial view empty the other cells.

**Cost.** Nine bytes at most in a pong for each controller. Of two controllers that each have valves, hearing either still keeps a gateway serving. Where no other controller has valves, a `punctual send` that reaches only some gateways draws the devices to those while it runs.

The rule was later narrowed, since it cost readings: `cut-primary-silences-sound-cells.md`.

**Test.** `Serving.AGatewayThatHearsOnlyTheStandbyWithdraws`. `Serving.KnownIssueAGatewayThatHearsOneOfTwo*` shows what is left.
