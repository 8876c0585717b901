# A controller with an unrelated valve hid another's marks

**Found by** a tester of [the first fix](idle-modbus-hides-controllers-marks.md), a model. It was never released.

**Cause:** that fix preferred a controller with any valve to one with none.
**Fix:** outside the sensor's loop, a mark comes before a promise.
**Cost:** A sensor that any controller has marked is shown as marked, unless its loop's controller says otherwise.
**Test:** `SlowLink.ASensorIsShownAsTheControllerOfItsLoopHasIt`.
