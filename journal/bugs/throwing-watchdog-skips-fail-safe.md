# A valve whose `on_watchdog` threw never got its fail-safe value

Found by the tester of the library, a model, on real processes.

**How it showed.** The controller died, and the callback threw once. The program ran its loop again, and no `on_fail_safe` came.

**Cause.** Both calls were made in one step, with no note of what was still owed.

**Fix.** The valve notes that the value is owed until `on_fail_safe` returns or a command comes. If that callback throws too, it is tried again after each watchdog time, so that it cannot starve the radio.

**Cost.** `on_fail_safe` may be called more than once for one firing.

**Test.** `FailSafe.FollowsAWatchdogThatHasThrown` and `FailSafe.ComesAgainUntilItIsTakenOrACommandComes`.
