# OPC UA writes waited for another valve, and were then sent late

- **Found by** a tester, a model.
- **Showed as** a valve that stood still for 2 s at a time and then obeyed writes 1.8 s old, while an operator had the caller's other valve in manual.
- **Cause.** A write waited 2 s for each new valve, under its caller's lock. Later requests queued behind it, and nothing knew their age.
- **Fix.** Writes go through `bridge::WriteQueue`, dated by their arrival. See [the design](../writes-through-bridges.md).
- **Cost.** A commanding caller's first session takes about a second longer to open.
- **Test.** `QueuedWrites.NoneWaitsForAnotherValveOrBeyondItsTime`, and `test_writes.Writes.test_a_writes_age_counts_from_its_arrival`.
  The latter once failed on a busy machine, by a race of its own: SIGSTOP takes hold only when the server's main thread gets a core, and until then the sockets' thread serves a write at once.
  With the main thread starved, 16 of 21 writes were sent before the stop. None of 21 is, now that the test waits for the stop and for the write's arrival.
