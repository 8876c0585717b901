# Reopening a valve refilled an old standby's budget, and lost receipts

**Found by** a tester of [turns](../fencing.md#turns), a model. It was never released.

**Showed:** a primary with 10 misses reopened its valve and was killed, and a standby of 0.3.0 then had its whole budget. With no fault, 1,496 of 4,080 commands to valves that were opened for each ended `unknown`, though all were obeyed (one run).
**Cause:** each reopening made the serial jump by 2^18. 0.3.0 counts that as commands. By reading, the gateways' search for a receipt's serial does not reach so far either.
**Fix:** turns are undone.
**Cost:** [the bug that they fixed](reopened-valve-keeps-its-old-term.md) came back, until [a majority granted each term](../valve-ownership.md).
**Test:** none of its own.
