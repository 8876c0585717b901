# A late reading was marked `no_replica` while every gateway worked

- **Found by** the tester of the record, a model.
- **How it showed.** With 150 ms each way to the controller, slow sensors read `no_replica` for up to 10 s, and then `missing`, which sent the engineer to a sound radio link.
- **Cause.** Such a flow [passed its trial](admitted-with-no-reading-on-time.md), and then gave its checkpoint a fixed 300 ms to be confirmed, which is less than that round trip.
- **Fix.** The slow wire now keeps the flow out, and is named as the cause. The wait for a checkpoint before an admission also allows for a long wire.
- **Not changed.** How long an admitted flow may outrun its escrow. A successor's charge rests on that time.
- **Cost.** None.
- **Tests.** `WiredFaults.ASlowSensorIsMarkedInTimeWhenTheWireSlowsDown`.
