# A sensor that was heard but lost every reading was marked up to D later than 2 s

- **Found by** the check from outside at 0.3.0, whose slowest mark took 2.08 s.
- **How it showed.** At 400 ms with D = 1 s, heartbeats kept the lease, and the mark came well after 2 s.
- **Cause.** Readings that a heartbeat showed to be missing counted only D after that heartbeat, and the rule waited for five of them.
- **Fix.** `ReadingFlow::loses_all` marks a flow that sends five in 2 s once none has been on time for 2 s, three are missing, and two have missed for certain. `min_period` dates the earlier ones back from the heartbeat.
- **Slower sensors.** Two misses running mark those in any case, but news took up to 3 s to make them certain. `ReadingFlow::loses_two` marks one that has kept its period once a reading that it offered is overdue, and by that period so is the next.
- **What remains.** Where D and a period come to over 2 s, only one reading has missed by then. A sound path shows the same once in 1 / (1 - q) readings, so that is the fault model's loss that no hop sees.
- **Cost.** A sensor that loses a reading and then skips its next is marked, though it has missed only once.
- **Tests.** `LateStates.ASensorThatIsHeardButLosesEveryReadingIsMarkedWithinTwoSeconds`, `LateStates.ReadingsThatSuddenlyTakeMostOfALongDeadlineAreNotTakenForLost` and `SlowerSensor.*`. `LateStates.KnownIssueATotalLossIsMarkedLate*` shows what remains.
