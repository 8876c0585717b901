# Callbacks came from inside `send`

Found by the library's tester, a model.

**How it showed.** A `not_sent` result came before `send` had returned its id, 31 times of 31.

**Cause.** The client woke the controller before and after each call, and a wake-up tells the listeners.

**Fix.** The port's calls move the clock with `Controller::advance`, and leave the telling to the timer. `at_once` still tells, before and after its work.

**Cost.** One more turn of the loop for those notices.

**Test.** `ControllerClient.CallsNoListenerFromInsideSend`.
