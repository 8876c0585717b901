# The trial after a second mark took 30 s, where the manual says 8 s (partly open)

- **Found by** the tester of the record, a model.
- **How it showed.** A sensor froze for 3 s, and again 22 s later. It then stayed marked for 30 s, with no miss.
- **Cause.** `Ledger::marked` makes the second trial outlast the time between the two marks, so that a third does not come within the minute.
- **Fix.** That wait is for a path that fails at intervals. It is dropped once serials show that the device froze or restarted, as the stretches of `relapsing` are.
- **Cost.** A sensor that freezes every 20 s is marked three times in a minute.
- **Open.** After two failures of a path the wait remains. No rule can give both a trial of 8 s and [no third mark in a minute](flows-chatter.md): a path that fails every 22 s looks like a mended one for the first 19 s. [The rules' journal](../status-rules.md) has what shorter waits cost in chatter.
- **Tests.** `LateStates.TheTrialAfterASecondFreezeTakesEightSeconds` and `LateStates.KnownIssueTheTrialAfterASecondSilenceTakesHalfAMinute`.
