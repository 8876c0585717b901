# `finish` from a listener lost the last command

Found by the tester of clients and connectors, a model. It came with the wait for commands in flight.

**How it showed.** `on_reading` sent a valve to its safe position and called `finish`. The valve never moved, and a sound gateway was called lost.

**Cause.** `finish` ran the loop from inside one of its handlers. Asio keeps what a handler posts until that returns, so the write never left, and the handler's own link was not read.

**Fix.** From a handler, `Loop::see_through` notes the duty and returns. `run` and `run_until` see it through before they return.

**Cost.** A listener that calls `exit` straight after `finish` does not wait.

**Test.** `Loop.SeesALastDutyThatAHandlerBeginsThroughOnceThatHasReturned`.

**A second try.** The tester of these fixes, a model, had the listener throw after `finish`, which left `run` without the duty. An exception now waits for it too: `Loop.SeesALastDutyThroughThoughItsHandlerThenThrows`.
