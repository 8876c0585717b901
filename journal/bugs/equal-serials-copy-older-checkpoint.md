# An empty disk could copy the older of two checkpoints with one serial

- **Found by** the tester of the record, a model, by reading. It was shown in a test of the gateway, not on real processes.
- **Cause.** Gateways ordered checkpoints by serial alone, and kept the first of equals that a peer sent. A valve's serial stands still while no command is sent, though its checkpoint may gain misses or an escrow.
- **What it took.** One gateway misses only such checkpoints, a second loses its disk and hears that one first, and the third is away when the next controller reads.
- **Fix.** A valve's checkpoint has a revision, which is its writer's batch number. One serial has one writer, so that is an order. Gateways go by it, and so does a controller that hears two gateways, which had the same mistake for the ledger.
- **Not taken.** To use up a serial for each checkpoint: a successor would count those as commands, and age the misses too soon. Revisions for sensors: two controllers may write one serial, and neither is the later.
- **Cost.** One more field on the wire and in the notes of store format 2.
- **Tests.** `Custody.AnEmptyDiskEndsWithTheLaterOfTwoCheckpointsWithOneSerial` and `Budgets.AValvesCheckpointsWithOneSerialAreOrdered`.
