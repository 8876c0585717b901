# A valve that lost its power as it failed safe left no trace

**Found** by a tester, a model, by reading.

**Cause.** The valve moved first, and began to write its note afterwards.

**Fix.** It begins the write 50 ms before the watchdog is due, and takes it back if a command comes.

**Cost.** A power cut in those 50 ms gives a warning though the valve had not moved. A command in them costs two writes. A flash that takes longer than 50 ms still has a window, which is that much shorter.

**Test.** `FailSafeReports.SayThatAnActionWasLostIfThePowerWentAsTheValveMoved`, which replaces the test of the old order, and `SayNothingOfAnActionThatALastMomentsCommandAverted`.
