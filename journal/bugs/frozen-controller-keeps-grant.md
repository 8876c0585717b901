# A frozen controller's `admitted` stayed in force at the sensors

Found by the record's tester, a model: the primary was stopped with SIGSTOP, the standby closed a flow, and 200 s later the sensor still held `admitted`.

**Cause.** A gateway gives the best of its controllers' grants, and forgot a controller's only when its link closed. A frozen process's kernel keeps the link open.

**Fix.** The grants of a controller that has been silent for 10 s are set aside. They count again when it is heard, since it sends only changes.
Its promises end after 2 s, but a gateway tells only five sensors a second, and every short pause would have each told twice.

**Cost.** None while controllers run.

**Test.** `Grants.OfAControllerThatIsFrozenAreSetAsideUntilItGoesOn`.
