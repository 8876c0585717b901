# A promised takeover let a valve with a long watchdog fail safe, and stepped one with a short watchdog back

- **Found by** the tester of the second fix of promised takeovers, a model.
- **Showed as** a fail-safe action in 8 of 8 takeovers, 3.5 s after the controller of a valve with a watchdog of 5 s had frozen. With a watchdog of 700 ms, the valve went back by a command in 8 of 10.
- **Cause.** An old command was not repeated, since [the valve might have restarted](promised-takeover-repeated-a-stale-position.md). And the callers asked only once a period, so the first repeat had to go a whole period early, before the ousted controller's last receipt.
- **Fix.** [A restart ends `last_confirmed`](last-confirmed-outlives-a-restart.md), so a command of any age can be repeated. `PositionKeeper` is asked every few milliseconds. Its first repeat waits for the answer to the opening, if the client sends one, and for as long as the watchdog allows, less 3 s if there is that much. Later ones go in every period.
- **Left.** If the ousted controller's last receipt is lost, or later than the watchdog can wait, the command before it is repeated. Only the valve could do better, with a message that renews its watchdog and moves nothing. That has no receipt, so every client would take the watchdog to have run out.
- **Test.** `RepeatedPosition.*`.
