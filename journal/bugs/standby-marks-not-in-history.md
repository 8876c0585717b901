# A standby's marks did not reach history

**Found by** two testers, models, on the real programs.

**Showed:** a standby with no valve wrote nothing after its primary's death while any other controller ran. Alone, it dropped the marks of the half second after that death.
**Cause:** one flag said whether it wrote for the whole plant. And it kept rows aside for 1.5 s, but became the writer after 2 s.
**Fix:** a keeper's claims name the flows that it has open, and a standby writes and shows all others. It keeps rows from half a second before the keeper was last heard.
**Cost:** a few bytes in each claim for each run of open flows. That list can be a second old, in which both may write a change.
**Tests:** `HistoryTest.AStandby*`.

That fix made two standbys that differ restate a flow in turn without end. A standby now restates only after a keeper.
It left [the marks of a standby beside a Modbus server](standby-marks-lost-beside-modbus.md). **Tests:** `DifferingStandby.*`.
