# After a lost flash, an earlier controller took a valve back

- **Found by** a tester of valves, a model.
- **Showed as** a valve that obeyed a primary after its successor, as the primary's links returned. It was never released.
- **Cause.** All gateways had restarted too, so nobody told the successor that the valve had reached the primary's round. The primary took a term of its own round for one that could never be obeyed, and outbid it.
- **Fix.** It does so only if the valve has shown its term within the last 2 s.
- **Cost.** A controller that has not heard its valve gives way to an untried term.
- **Test.** `Charge.GivesWayWithinItsRound*`.
