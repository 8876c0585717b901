# An idle Modbus server hid a controller's marks from `watch` and the page

**Found by** the tools' tester, a model. The loop's controller had marked its sensor, while `watch` and the page said `admitted` and raised no alarm.

**Cause:** a server with `--allow-writes` states every sensor's status, and observers believed whoever had spoken first.
**Fix:** they prefer a controller that has a valve of the sensor's loop, and then one that has marked the sensor.
**Cost:** where no controller runs a sensor's loop, any one's mark is shown, even an idle server's.
**Test:** `SlowLink.ASensorIsShownAsTheControllerOfItsLoopHasIt`.
