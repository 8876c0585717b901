# `apply` took a device that the trace lacks, and none could be added afterwards

**Found by** a tester, a model, with 44 typed for 4.

**Cause.** `apply` did not read the traces, as `check` does. The air added each device to its list before it knew that the model could be built, so every later build failed too.

**Fix.** `apply` checks the traces. The air builds from the list that is in use and the newest sites, and keeps the result only if it works. That is still needed,
since `apply` sees the edited `plant.toml`, whose trace may not be the running one.

**Cost.** `apply` reads a plant's traces once.

**Test.** `test_a_device_that_the_running_trace_lacks_is_forgotten_once_it_is_removed` in `tests/live/test_air_layout.py`.
