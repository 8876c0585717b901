# A peer that was away confirms a folder that was rolled back

**Found by** the operator's tester, a model. [The design](../trusting-a-disk.md) had accepted it, but the manual did not say so.

**Showed:** GW-1 was stopped and got a snapshot. GW-3 was paused. GW-1 and GW-2 acknowledged readings and were killed, and GW-1 was rolled back in place. With GW-3 back, `history` lacked 30 readings and exited 0 (3 of 3). They return with GW-2.
**Cause:** after a clean stop, the word of one whole peer is enough. That peer sees the same whether it was cut off, or one gateway was stopped and the other dead.
**Fix:** one witness will do only for a start that has taken over its place in the mesh, which is at most 3 s old.
**Cost:** with one gateway dead, a reboot of another leaves history in doubt until the dead one is back or off the list. The test that forbade that now makes a planned restart.
**Test:** `APeerThatWasAway.*`, and `RebootBesideADeadGateway.IsWarnedOf*` for the cost. A place [was not enough](quick-rollback-keeps-its-place.md).
