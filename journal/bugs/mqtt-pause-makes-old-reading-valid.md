# A pause of the MQTT bridge made a reading valid for longer

- **Found by** a tester, a model, with stops of 40 ms.
- **Cause.** `sampled_ms` was a fresh time of day less an age by [a clock that stood still](clock-stands-still-in-listeners.md). The library paired its two clocks in the same way.
- **Fix.** The time of day is read first, and then a fresh clock, so a pause can only age a reading.
- **Cost.** None.
- **Test.** `ControllerClient.TimeGoesOnInsideAListener` shows the fresh clock. No test shows the order of the two readings.
