# A program that took its readings in batches got marks that blamed a sound link

- **Found by** a tester of the fixes, a model.
- **How it showed.** A flow of 50 ms with q = 0.99 was read once a second, and marked 2 to 6 times in 30 s. The reason named its link to the gateway.
- **Cause.** Readings in the program's queue are held against the budget, and the reason knew nothing of them.
- **Fix.** If the queue took half of what is left, and the budget would otherwise do, the reason names the queue and blames no device. The mark itself stays, since those readings may still expire.
- **Cost.** None.
- **Test.** `QueuedReadings.AreNamedInTheMarkThatTheyCause`.
