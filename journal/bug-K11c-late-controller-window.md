# A controller that stalls overdraws a small budget (open)

- **Found by** a model that read the code. The tester of clients' records, a model, showed it live.
- **Showed as** 34 promised misses of 20, in a stall of 1.7 s.
- **Cause.** A reading is promised if the application was last told `admitted`, and a process that does not run tells it nothing.
- **Fix.** None is possible: whatever the controller does on waking, those readings were sent under its last word and are late. To date the mark back would change the record, and not what the application was told. The misses are charged, so the flow stays out until they age.
- **Looked at again.** A shorter lease does not help, since its end is one more thing that a stalled process can't tell. Nor does a reserve: a stall of any length spends it. Only another process, such as a standby, goes on judging the flow, and it is handed the readings meanwhile.
- **Test.** `Budgets.KnownIssueAControllerThatStallsTellsItsApplicationNothing`, expected to fail.
