# One reader's pause degraded the other readers of its credential

- **Found by** the tester of the fixes of budgets, a model.
- **Showed as** a reader with all of its 391 readings that went to a budget of 0 when one of its links was reset.
- **Cause.** Gateways now send observers' checkpoints with every new link. Observers don't hear each other, so each took the other for a predecessor.
- **Fix.** An observer that has promised takes on only the misses from before it began to watch.
- **Cost.** One that starts later still takes on the misses of every observer with its credential.
- **Test.** `ObserversBudget.IsNotSpentByThePauseOfAnotherThatRunsBesideIt`.
