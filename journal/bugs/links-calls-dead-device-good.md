# With no controller, `links` called a dead sensor's link good

**Found by** the tools' tester, a model, 45 s after the sensor's death.

**Cause:** `links` took the flows' states after 2.5 s. With no controller to state them, its own judgement of a silent sensor takes 9 s.
**Fix:** it waits for that while a sensor is undecided and unheard.
**Cost:** up to 7.5 s, only then. With no controller nobody judges a valve, so a dead one's link is still shown as last measured.
**Test:** `WithNoController.test_a_dead_device_is_named`.
