# The trial after a second mark takes 30 s, where the manual says 8 s (open)

- **Found by** the tester of the record, a model.
- **How it showed.** A sensor froze for 3 s, and again 22 s later. It then stayed marked for 30 s, with no miss.
- **Cause.** `Ledger::marked` makes the second trial outlast the time between the two marks, so that a third does not come within the minute.
- **Not fixed.** With 8 s, the same sensor's third freeze would be its third mark in 44 s. [The rules' journal](../status-rules.md) has what shorter waits cost in chatter. One of the two aims has to go.
- **Test.** `LateStates.KnownIssueTheTrialAfterASecondSilenceTakesHalfAMinute`.
