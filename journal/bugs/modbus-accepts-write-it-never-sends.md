# Modbus confirmed a write that it never sent, and a refused block write moved valves

**Found by** two testers, both models, on the programs of 0.3.0.

**Showed:** a first write to a dead valve, or one just after a start, got a normal reply while history said `not_sent`. A block write got 0A though its other valves had moved.
**Cause:** the server sent first and looked for `not_sent` at once, but a command to a vacant valve waits for the bid. `FlowStatus::can_command`, which `send` and Python wait for, was also true when no gateway had a way, and in the first 250 ms after gateways are heard.
**Fix:** `FlowStatus::reachable` holds the conditions of sending itself. A write first takes charge of all its valves, and then sends to all or none at one instant. The reply waits for that.
**Cost:** one dead valve now stops the others of its block write, whose watchdogs fire. A refused write leaves no row in history.
**Test:** `BlockWrite.MovesNothingIfOneValveCannotBeCommanded`, `IsAnsweredOnlyOnceItsBidIsDecided`, `Bids.AValveThatCanBeCommandedGetsItsCommandAtOnce` and `test_a_write_gets_a_normal_reply_only_if_it_was_sent`. The first replaces a test that demanded the opposite.
A later tester's `python-ready-then-not-sent` and `modbus-refused-block-moves-a-valve` had these causes too.
