# On a slow disk, `apply` failed its own trial

**Found by** a tester, a model, on the real programs.

**Showed.** With syncs of 100 ms, a harmless change was taken back, and the reason blamed the controller.

**Cause.** `apply` wrote the folders on its observer's loop.

**Fix.** It writes them on another thread.

**Cost.** None.

**Test.** `test_a_slow_state_folder_fails_no_trial`.
