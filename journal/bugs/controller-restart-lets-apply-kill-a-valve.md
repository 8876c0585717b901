# A controller that was away for a moment let `apply` give a valve an impossible deadline

**Found by** a tester, a model, on the real programs.

**Showed.** The controller restarted as the first watch ended. D = 2 ms was granted, and the valve obeyed nothing more.

**Cause.** Whether a valve is commanded was judged at that one instant.

**Fix.** A valve that `apply` has seen admitted counts as commanded until it ends.

**Cost.** If the controller is stopped for good during a watch, `apply` has to be run again.

**Test.** `test_a_valve_whose_controller_is_away_as_the_watch_ends_keeps_its_row`.
