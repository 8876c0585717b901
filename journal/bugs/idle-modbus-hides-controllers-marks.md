# An idle Modbus server hid a controller's marks from `watch` and the page

**Found by** the tools' tester, a model. The loop's controller had marked its sensor, while `watch` and the page said `admitted` and raised no alarm.

**Cause:** a server with `--allow-writes` states every sensor's status, and observers believed whoever had spoken first.
**Fix:** they prefer a controller that has a valve of the sensor's loop, and then one that has any valve.
**Cost:** none. Between two controllers with no valve, the first is still shown; history has both.
**Test:** `SlowLink.ASensorIsShownAsTheControllerOfItsLoopHasIt`.
