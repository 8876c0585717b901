# On a slow disk, `apply` failed its own trial

**Found by** a tester, a model, on the real programs.

**Showed.** With syncs of 100 ms, a harmless change was taken back, and the reason blamed the controller.

**Cause.** `apply` wrote the folders on its observer's loop.

**Fix.** It writes them on another thread. The script then showed a second cause: the sensor had its new deadline seconds before the gateways, which could not open its readings.
So lists that change a sensor's deadline now go to the gateways before the folders are written.

**Cost.** None.

**Test.** `test_a_slow_state_folder_fails_no_trial`.
