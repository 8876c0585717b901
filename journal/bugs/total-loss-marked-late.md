# A sensor that was heard but lost every reading was marked up to D later than 2 s

- **Found by** the check from outside at 0.3.0, whose slowest mark took 2.08 s.
- **How it showed.** At 400 ms with D = 1 s, heartbeats kept the lease, and the mark came well after 2 s.
- **Cause.** Readings that a heartbeat showed to be missing counted only D after that heartbeat, and the rule waited for five of them.
- **Fix.** `ReadingFlow::loses_all` marks a flow that sends five in 2 s once none has been on time for 2 s, three are missing, and two have missed for certain. `min_period` dates the earlier ones back from the heartbeat.
- **What remains.** Where D and a period come to over 2 s, two readings have not missed by then. In a slower flow, two misses look like bad luck. Both keep the time that `silent` gives them: `LateStates.KnownIssueASlowerSensorThatLosesEveryReading*`.
- **Cost.** Not measured by itself.
- **Tests.** `LateStates.ASensorThatIsHeardButLosesEveryReadingIsMarkedWithinTwoSeconds` and `LateStates.ReadingsThatSuddenlyTakeMostOfALongDeadlineAreNotTakenForLost`.
