# An empty disk may copy the older of two checkpoints with one serial (open)

- **Found by** the tester of the record, a model, by reading. It was shown in a test of the gateway, not on real processes.
- **Cause.** Gateways order checkpoints by serial alone, and keep the first of equals that a peer sends. A valve's serial stands still while no command is sent, though its checkpoint may gain misses or an escrow.
- **What it takes.** One gateway misses only such checkpoints, a second loses its disk and hears that one first, and the third is away when the next controller reads. That controller then lacks what those checkpoints added.
- **Not fixed,** for want of time. Gateways can't read a checkpoint's state, so they need a counter beside the serial, which changes the stored notes too.
- **Test.** `Custody.KnownIssueAnEmptyDiskMayCopyTheOlderOfTwoCheckpointsWithOneSerial`.
