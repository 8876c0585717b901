# `apply` granted a sensor's deadline that the controller had refused

**Found by** a tester, a model, on the real programs.

**Showed.** With the controller 180 ms from the gateways, D went from 700 to 300 ms with exit 0. The controller kept its old pair, and lost the flow at its next restart.

**Cause.** `apply` asked only its own observer.

**Fix.** That observer now follows the controller's statuses, which say if a sensor's flow keeps an earlier pair. The row goes back if the controller marks the flow, or still refuses the pair when the second watch ends.

**Cost.** One field more in a status. A controller of 0.3.0 tells only its marks.

**Test.** `test_a_deadline_that_the_controller_cannot_meet_is_taken_back`.
