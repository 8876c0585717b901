# An observer got a full budget at each restart

**Found by** a tester, a model.

**Showed:** a Python program with the default role was restarted between three outages of its sensor. It was `admitted` with 60 left each time, and missed 114 promised readings of 1,627.
**Cause:** observers saved no checkpoint, and a reader's credential may write nothing to the gateways' disks.
**Fix:** an observer saves a sensor's misses once it has any, or has marked an outage. Gateways keep these in memory by credential, and give them only to observers with that credential. [The design](../observers-budgets.md) has the other options.
**Cost:** up to 16 MiB of a gateway's memory for each credential. Observers that share a credential take on each other's misses as they start.
**Still open:** an observer that ends in the 2 s before a mark leaves no word of that outage, and a restart of all gateways while no observer runs forgets the misses.
**Tests:** `ObserversBudget.*`, `Checkpoints.OfAReaderGoToNoDiskAndNoController` and `Checkpoints.OfObserversTakeBoundedRoom`.
`Rights.AReaderReadsAndChangesNothing` had a reader refused for a sensor's checkpoint. It now sends a valve's, which is still refused, and the new test checks where a sensor's goes.
