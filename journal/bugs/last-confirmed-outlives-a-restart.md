# `last_confirmed` outlives a valve's restart or replacement

- **Found by** a tester, a model. It **is open**.
- **Showed as** `last_confirmed` at 80 for a valve that had lost power and had obeyed nothing since, until its watchdog of 10 minutes was due.
- **Cause.** `ValveState::describe` ends it only by an action or by the watchdog. A restarted valve reports neither, and gateways go on recalling the receipt of a replaced one. `send` [no longer repeats it](promised-takeover-repeated-a-stale-position.md).
- **Fix.** None was tried. Gateways would have to remember a valve's start beside its receipt.
- **Test.** `KnownIssueTheLastConfirmedCommandOutlivesARestartOfTheValve` and `KnownIssueTheLastConfirmedCommandOutlivesAReplacementOfTheValve`, which are expected to fail.
