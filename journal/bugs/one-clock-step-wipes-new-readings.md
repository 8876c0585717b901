# One of two clocks stepped, and both disks deleted each new reading

**Found by** the storage tester, a model.

**Showed:** 45 s of a clock that was 30 days off lost 11,577 of 18,197 readings.
**Cause:** two clocks that disagree give a wide interval, and rows aged from its early end.
**Fix:** a segment is dated by the late end of its readings' intervals, and ages against the early end of the present. See [the design](../trusting-a-disk.md).
**Cost:** rows of that time stay longer than `--keep-days`.
**Test:** `OneWrongClock.OfTwoAgesNoRow`.
