# A gateway whose disk hung still confirmed checkpoints

- **Found by** a tester, a model, by reading. It was shown in a test of the gateway, not on real processes.
- **Cause.** A gateway confirms from memory unless a write has failed, and a write that never returns has not failed. So it could confirm for hours what a power cut would take.
- **Fix.** A disk that has hung for 5 s confirms nothing, which is also when peers stop counting on it for rows. What is confirmed before that is [the known gap](../budgets-by-majority.md) of confirming before the sync.
- **Cost.** No promises while most gateways' disks hang.
- **Test.** `Custody.AHungDiskConfirmsNoCheckpoint`.
