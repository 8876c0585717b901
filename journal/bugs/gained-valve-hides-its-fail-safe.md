# A client that gained a valve was not told of its fail-safe

**Found** by a tester, a model. `apply` moved a valve that had failed safe into an `--only` controller's loop. That was told to go on from 80, with the valve at 0.

**Cause.** Gateways recalled actions, fences and watchdogs only at a client's hello, within its scope of that time.

**Fix.** They recall them again whenever they have given a client lists. See [the design](../valve-state.md).

**Cost.** One more message to each client for each change of the lists.

**Test.** `RecalledValves.ComeAgainWithNewLists`.
