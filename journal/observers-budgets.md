# Where an observer keeps its budget

**Problem.** An observer tells its application `admitted`, so it promises `window`. It saved nothing, and [overdrew the window across restarts](bugs/restarted-observer-refills-its-budget.md): 114 misses of 60.
Its credential may only read, and a reader must not be able to spend a controller's budget or fill a gateway's disk.

Only the last option was built. The others were judged by reading.

| option | verdict |
|---|---|
| Count an observer's unknown past as a spent budget | Every bridge would call every flow degraded for 2,000 readings after each start |
| Work the misses out from history | 2,000 rows for each flow at each start. History can't say which were promised, and lacks those that only the observer's own wire or program lost |
| A file beside the credential | A new stored format. A reader's folder is often read-only or new at each start, as in a container |
| Save as a controller does | A laptop that sleeps would spend the plant's budgets |
| **A shelf in each gateway's memory, by credential** | The same checkpoints and messages, so no new format. Nothing reaches a disk, a peer or a controller |

**What is saved.** Nothing, until a sensor has a miss or a mark under that observer. An observer that mirrors a controller saves nothing.
Observers don't hear each other, so the shelf keeps the last checkpoint of four for each flow, and a new observer merges them by serial.

**No escrow.** A controller saves the worst that can miss before its next checkpoint, and its successor learns from the gateways whether it stopped in good order. Nobody is told of an observer's end.
With the same escrow, every restart would cost a lease of readings, which is more than a budget at q = 0.99 and 50 ms. So an observer saves only an outage that it has marked, as assumed misses that the next one narrows by serial.
What it misses in the 2 s before a mark is lost if it ends then. That is a known issue.

**Memory only.** A gateway that restarts is sent the checkpoints again by each observer that runs, and the other gateways still have theirs. If all restart while no observer runs, the misses are forgotten.

**Old checkpoints.** An observer that has ended never saves again, so its checkpoint comes with every link, long after its misses have left the window. Across a restart of the sensor, serials don't say how old it is, and in a test the misses came back.
A running controller now ages such a checkpoint by all that it has counted since it started. One that starts within 2,000 readings of the sensor's restart may still be charged them, as a controller is after a long absence.
That was not enough, since serials also pass into a new block in plain running. So a gateway [gives a checkpoint out only for 2,000 periods](bugs/old-misses-of-an-observer-came-back.md).
