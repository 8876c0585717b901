# One lost command kept a slow valve marked until its next command

**Found by** the tester of old leads, a model.

**Showed:** a valve with a period of 100 s stayed `on_trial` for 97 s after an outage of 6 s.
**Cause:** a valve that has missed waits for a later command's receipt, for up to two periods, however long those are.
**Fix:** it waits for at most 45 s after its last command. It must still be heard, and have its budget.
**Cost:** a slow valve that is heard but can't be reached is admitted until its next command misses.
**Since then,** [openings](../downlink-lease.md) have replaced this rule.
**Test:** `Valve.ThatIsSeldomMovedIsBackSoonAfterALostCommand`.
