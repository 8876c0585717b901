# A device ended if its disk failed

**Found by** a model, while fixing [the same in gateways](bad-disk-stops-gateway.md). The last two causes were found by reading each file call of a running part.

**Causes:** a sensor synced its boot count on its loop every 16,384 readings, and a failure was thrown at the application. Removing the note of a burst threw too. So did the look of `punctual devices` at whether a device's file was still there.
**Fix:** the next count is stored in the background, 64 readings ahead. If it can't be stored, that flow drops its readings and falls silent, so it is marked, and each reading tries again. The device's valves, other flows and relaying go on. A note that can't be removed is tried again every 4 s.
**Dropped:** going on with an unstored count, as a gateway does. A device can't be told to skip counts, so its next start would repeat serials. Storing half a block ahead would skip a count at every second restart, and each costs an assumed miss.
**Cost:** one restart in 256 skips a count. The mark says that the device is silent, and only its log names the disk.
**Tests:** `SensorsFlash.*`, `BootCounterFile.StoresAPreparedValue*` and `OutlivesANote*`, and `test_devices_run_on_*`.
