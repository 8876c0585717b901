# A promised takeover lets a valve with a long watchdog fail safe (open)

- **Found by** the tester of the second fix of promised takeovers, a model.
- **Showed as** a fail-safe action in 8 of 8 takeovers, 3.5 s after the controller of a valve with a watchdog of 5 s had frozen. 0.4.0 does the same.
- **Cause.** A command that old is not repeated, since [the valve may have restarted](promised-takeover-repeated-a-stale-position.md). Repeating it was tried, and opened restarted valves.
- **What a fix needs.** A valve's state must end `last_confirmed` at a restart. Then any confirmed command can be repeated.
- **Test.** `KnownIssueATakeoverLateInALongWatchdogRepeatsNothing`.
