# After a row's removal, history took a sensor for a valve

Found by the tester of clients and connectors, a model. The fix in receipt-twice-after-clock-step.md caused it.

**How it showed.** After an unrelated flow was removed, history lacked a replaced transmitter's readings, and called its answer whole.

**Cause.** The reader took a flow's number for its place in the list, and gives a valve only one row for each serial.

**Fix.** It looks the flow up by its number, among the removed ones too. No other place indexes the list by number.

**Test.** `HistoryTest.ARemovedRowTurnsNoSensorIntoAValveNorBack`.
