# `send --hold` quit when a device with one fence for two valves restarted

**Found** by a tester, a model. It blamed a controller that did not exist, and the valve stayed in fail-safe.

**Cause.** Such a device shows the highest term of its valves, which ends the charge. `send` took every loss of charge for a takeover.

**Fix.** It goes on if the valve is vacant, and so takes it again, as any controller does. It still ends once it hears of another that has the valve.

**Cost.** None.

**Test.** `test_a_hold_outlasts_a_fence_that_no_controller_has`.
