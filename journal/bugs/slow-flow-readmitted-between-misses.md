# A slow flow whose readings all came late was readmitted between them

Reported by a tester, a model. On the bench, at periods of 1 to 10 s, the first mark was in time, and the flow was then admitted again with no reading on time.

**Cause.** Heartbeats kept its trial running, and the shortest trial fits between two readings. Valves already needed a receipt after a miss.

**Fix.** After news has shown a loss twice running, a sensor needs a reading on time, unless it sends none for two periods. An outage shows as one loss, so a failover does not wait for that.

**Cost.** Such a flow returns up to a period later.

**Test.** `AllLate.*`.
