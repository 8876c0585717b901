# History was called whole while a valve that had failed safe could not report

**Found** by a tester, a model, by reading: a valve that is cut off and then dies has an action that nobody knows of, and nothing warned until it came back.

**Cause.** Only the valve's own report of a loss made a warning.

**Fix.** Every client knows when a valve's watchdog ran out after its last receipt, and whether an action has been reported since. From 2 s after that until a report or a receipt comes, a query or an export of that time has a gap. A stored row was rejected on paper: it would have to be withdrawn whenever only receipts had been lost, or the valve had stopped before it moved.

**Cost.** An export warns for as long as a valve that was being commanded is dead or off, and so for the first seconds after a plant's start. `--kind readings` avoids that. A follower is not told, and nor is anyone once the valve has been removed. Between a returning valve's first receipt and its report there is no warning.

**Test.** `RestartedValve.IsAGapInHistoryUntilItIsBackToSayWhatItDid`. The swarm fails such a warning about a valve that has just given a receipt.
