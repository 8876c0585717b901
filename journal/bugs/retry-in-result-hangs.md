# A retry from a result hung the controller

Found by the library's tester, a model.

**How it showed.** A listener that answered `not_sent` with another `send` spun for ever, so the route could never come back.

**Cause.** `tell` also drained the notices that its own listeners caused.

**Fix.** After four rounds the rest wait for the driver's next call, at most 1 ms. One round would delay the mark that a listener's own command causes. With no wait, a simulator's time would stand still.

**Cost.** Such a loop still sends thousands of commands a second, each a row of history.

**Test.** `Listeners.ARetryFromAResultLetsTimePassAndReadingsCome`.
