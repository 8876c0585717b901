# For a second after a clock step, MQTT readings were dated by the old clock

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** `valid_until_ms` was an hour ahead after the clock had been set back.
**Cause:** the controller reads the time of day once a second.
**Fix:** the bridge dates a reading by its age and the present time of day, as it does a status.
**Cost:** None.
**Test:** `MqttPublisher.DatesAReadingByTheClockAsItIsNow`.
