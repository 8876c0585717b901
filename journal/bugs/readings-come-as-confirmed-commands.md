# History gave a sensor's readings as confirmed commands

**Found by** a tester, a model, on the real programs.

**Showed:** `command_history` of a sensor's flow returned each of its readings as a confirmed command. So did the C++ client.
**Cause:** a receipt stands in for a command whose other rows are lost, and readings are rows of the same kind as receipts.
**Fix:** only a valve's query asks for rows that may stand in.
**Cost:** none.
**Test:** `HistoryTest.ASensorsReadingsAreNoCommands`.
