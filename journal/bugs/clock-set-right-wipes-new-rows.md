# Setting slow clocks right deleted new rows

**Found by** the storage tester, a model.

**Showed.** Most gateways came up a month behind. When their clocks were set right, every disk deleted 4,400 of 10,000 readings.

**Cause.** Rows aged from their dates. The size limit and repair went by dates too, so those would have dropped the same rows first, or declined them.

**Fix.** Rows age from their births by the age clock. [The options](../ages-and-reserves.md) are in the journal.

**Cost.** About 9 bytes in a segment's summary. Rows that 0.3.0 misdated have no birth, and still age from their dates.

**Tests.** `WrongClocks.ThatAreSetRight*`, `ThatLeapAhead*`, `LeaveAFullLogToTheRows*` and `KeepARowFor*`.
