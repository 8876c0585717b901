# Modbus showed a valve open and `good` after it had failed safe

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** for 0.8 s, while writes went on and the air was off.
**Cause:** a register stayed fresh until a command ended unconfirmed, at D + 1 s. Its age was not used, since valves hold receipts for up to 560 ms.
**Fix:** it is `stale` once the last confirmed command is older than the watchdog. The server asks for each receipt at once, so a sound valve stays `good`.
**Cost:** receipts of valves that Modbus commands are no longer bundled.
**Test:** `UserMap.AValveIsStaleOnceItsWatchdogMayHaveFiredThoughWritesGoOn`.
