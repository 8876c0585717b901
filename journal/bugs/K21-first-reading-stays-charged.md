# A sensor's first reading stayed charged if it was lost after a mark

- **Found by** a model, in a test of assumed misses.
- **Showed as** a sensor with q = 0.999 that stayed out for a miss that was never promised.
- **Cause.** A report has the gaps between readings. The first follows none, so nothing showed that it was sent after the mark.
- **Fix.** A report dates a life by its first reading, and no longer by its start. A device's first life does so too, if a slow flow sent a report before that reading.
- **Cost.** About four bytes in each report of such a flow.
- **Tests.** `AssumedMisses.AreGivenBackForASensorsFirstReading*`, and `StayForASensorsFirstReading*` for one that was promised.
