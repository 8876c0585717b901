# A gateway that had restarted lost its cell for 2 s

**Found by** a tester, a model: 3 of 19 rounds of `punctual restart` on the pilot cut a cell off for about 2 s, and valves failed safe. The tester guessed that peers had started the standby plan.

**Cause.** A gateway takes the mesh's time from a peer in batches of 24 pings, and discards a batch whose round trip is longer than usual. Its place did not hold the usual round trip, so it took the first batch whatever that was.
That batch began as the links came up, when the peer's loop is busiest, and a delay in one direction puts the time off by half of itself. The cell's slots were then wrong until the next batch, which comes 2 s later.
The cause was found by reading, and is shown by the test. No live outage was caught with a trace of the clock.

**Fix.** The place keeps the usual round trip, and the first batch waits half a second.

**Test.** `WireTime.AGatewayThatHasResumedTakesNoTimeFromAWireThatIsHeldUpOneWay`.
