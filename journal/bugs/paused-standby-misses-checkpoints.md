# A paused standby never got the checkpoints of that time

- **Found by** the tester of clients' records, a model.
- **Showed as** 32 promised misses of 20, after a standby that had been paused took a valve over.
- **Cause.** A gateway passed checkpoints on only to clients that it had heard in the last second, and sent the kept ones only after `Hello`.
- **Fix.** It notes which clients it has skipped, and sends them all its checkpoints before it answers their next message. That costs one such list for each pause.
- **Test.** `Custody.AClientThatWasPausedGetsTheCheckpointsOfThatTime`.
