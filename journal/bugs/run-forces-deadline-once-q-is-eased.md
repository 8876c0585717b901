# `run` took a refused deadline once the row's q was put back

**Found by** a tester, a model, on the real programs.

**Showed.** `apply` refused <2 ms, 0.95>. With the plant stopped and q back at 0.9, `run` put the deadline in force, and the flow delivered nothing.

**Cause.** The earlier fix compared D and q together, so easing either one cancelled the refusal.

**Fix.** A row is held back while it keeps any one of the harder terms that were refused.

**Cost.** A harmless term that was refused together with another waits for `apply` too.

**Test.** `Rules.ARowAsksAgainWhileItKeepsAnyTermThatWasRefused`.
