# A lesser command was dropped though it had time to wait

It came with [the ration](refused-commands-starve-valve.md). Found by the swarm, and shown by a model: on an idle link, just after a command of priority 0, only 15 of a burst of 24 at priority 3 arrived, with D = 4 s. At priority 0 all did.

**Cause.** A node paid for such a command as it queued it, and dropped it as `shed` if the ration was spent.

**Fix.** It waits in the `Anteroom`, for up to half of its time left. That is apart from the queue, so it takes no place that a higher priority may need.
I did not let it book its turn as it arrives: a fast flow with a long deadline would book seconds ahead, and starve a slow one with a short deadline.
Spare commands do not wait, and one whose further try finds the ration spent is still dropped, since its valve may be dead.

**Cost.** A device needs room for 16 more messages. Beside heavy flows of priority 3 on 300 drawn plants, the others' mean share is 0.987 with this alone and was 0.989, which is within chance.

**Tests.** `BurstOfCommands.OfALowerPriorityWaitsForItsRationAndArrivesWhole` and `Waiting.*`.
