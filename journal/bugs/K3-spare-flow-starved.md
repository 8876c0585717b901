# A heavy spare flow starved a spare flow of priority 0

Found in the swarm's seeds 1622 and 1751 at f5a17a5, as `stuck`, and traced by a model.

**Cause.** Spare readings were served in order of arrival. A refused flow of priority 3 with a long deadline kept its device's queue full, and every reading of a degraded flow there expired behind it.

**Fix.** Spare readings go in order of priority. The baselines have none, and are unchanged.

**Test.** `Queues.ServeSpareReadingsByPriority`.
