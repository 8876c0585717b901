# An `apply` that was killed while it loosened a deadline silenced the sensor

**Found by** a tester, a model, on the real programs.

**Showed.** The device had its new file, and the gateways had the old lists, so they could open no reading until the next `apply`.

**Cause.** Nobody finished a rollout that had begun.

**Fix.** The copy of `apply` that [takes a trial back](killed-trial-leaves-its-row.md) also finishes a rollout. After a power cut, `run` writes all the folders again.

**Cost.** If both processes are killed while the plant runs on, the gap stays until the next `apply`.

**Test.** `test_a_sensor_is_heard_though_apply_is_killed_between_its_file_and_the_gateways`.
