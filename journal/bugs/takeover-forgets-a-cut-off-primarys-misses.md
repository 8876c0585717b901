# What a cut-off primary had missed before the takeover was never charged to its standby

**Found by** a tester, a model.

**Showed:** the primary's cable was pulled for 5 s. It missed 19 promised readings before the standby took its valve, and the standby then spent 97. The budget was 110.
**Cause:** a standby held only what its predecessor saved within about 2 s of the takeover, and took all later news for misses from after it. A primary that is cut off or frozen can save nothing so soon.
**Fix:** the standby notes the serial of the takeover, and holds any controller's misses below it, whenever it learns of them. A run that spans the takeover is held only up to it. A frozen primary counts a whole lease, 40 readings at 50 ms, of which the loop lost 12.
**Cost:** when such a primary returns, the standby's budget falls by what the sensor sent in about half a second.
**Still open:** until the primary is back, the standby is charged nothing. A primary that is cut off looks like one that is dead, so charging at once would make every takeover cost half a second of readings, which is half of the budget at q = 0.99 and 50 ms. That was not built.
**Tests:** `LostPrimary.*`.
