# After any restart of a gateway, an export was up to 26 s out of order

Found by a tester, a model, on real processes.

**How it showed.** 2,072 of 10,185 readings stood behind later ones. With no fault, commands stood up to 60 ms off. Readings that were over 3 s on their way did the same as those of a restart.

**Cause.** A row of a gateway's first 5 s may have a copy at a distant date. Its whole batch was put aside until the scan had passed it, and came out as late rows. A command was placed by its receipt's time.

**Fix.** Such a row goes into the window like any other. The scan stops at its time, reads the distant dates, and puts any copy beside it. A command waits for its own time. In a follower it waits only until the end of its page, since a cursor counts it as given with its receipt.

**Cost.** One small scan for each 5 s of such rows, as before.

**Test.** `ScannedHistory.IsInOrderAndHasTheTrueOutcomesAroundRestartsOfTheGateways`, and `GivesRowsOfTheAskedTimeInOrderAndAsEachFlowHasThem`, which now allows no disorder.
