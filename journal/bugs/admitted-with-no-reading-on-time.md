# A slow sensor was admitted over a wire that was slower than its deadline

- **Found by** the tester of the record, a model.
- **How it showed.** With 150 ms each way to the controller and D = 120 ms, sensors with periods of 5 to 30 s were admitted for up to 26 s, though no reading was ever on time.
- **Cause.** A trial asks for time without a miss, and one miss of a slow flow passes for bad luck. The mesh judges its own part of the path, but nothing judged the wire.
- **Fix.** `WireLag` measures what each gateway's wire adds to a reading's age, from the pulses. While its least over 0.5 to 1 s is above D, the gateway's sensors are marked or refused, as `path_too_slow` with a reason that names the wire.
  If the lag and the gateway's wait for a second disk exceed D together, one miss keeps a flow out until its next reading.
- **Not taken.** To go by the ages of heartbeats, which wait for company on sound paths too. To ask every flow for a reading on time, which keeps a slow sensor out for a period after each unlucky miss.
- **Cost.** A wire that is slow for a second now marks slow sensors that had no reading in it.
- **Tests.** `WiredFaults.ASensorIsRefused*`, `ASlowSensorIsMarkedInTime*`, `ASensorWhoseLastReadingWaited*` and `AShortPause*`.
