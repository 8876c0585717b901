# A device that was silent already was blamed on a gateway that died afterwards

**Found by** the last tester of the record, a model: `wrong_cause` in seed 8202 of the check from outside.

**Showed:** a device went silent, and its gateway was killed 2.1 s later. The reason changed from "check its power" to "bring GW-1 back" (4 of 4).
**Cause:** a device counted as having fallen with its gateway if it was heard within 2 s of the outage's start, and that start is itself dated back by 400 ms.
**Fix:** the 2 s count from when the outage showed.
**Cost:** a device that had not been heard for 1.6 s when its gateway died may be blamed itself.
**Test:** `Blame.ADeviceThatHadBeenSilentForTwoSeconds*`.
