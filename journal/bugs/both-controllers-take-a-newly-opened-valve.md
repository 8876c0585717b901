# A primary and its standby both took a valve that they opened together

**Found by** the tester of clients' records, a model.

**Showed:** both got `on_charge` in 32 of 50 openings, and whenever `apply` listed the valve. One lost it within 5 ms, often the primary. The valve's fence kept the commands in order.
**Cause:** turns are counted from a rival's last claim and from the controller's start. For a valve that has been free a while, both are long past.
**Fix:** a standby waits one turn after it opens a valve.
**Cost:** 0.15 s before a standby has a free valve that it opens. A takeover is no slower.
**Left open:** two controllers of one role. A primary must have a vacant valve as it opens it, since Modbus answers a write at once, so it can't wait for a turn.
**Tests:** `Budgets.AStandbyLeavesAValveToAPrimary*`. [Bids](../bids.md) have since closed what was left open.
