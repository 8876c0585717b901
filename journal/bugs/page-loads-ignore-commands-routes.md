# The page showed a relay of commands as idle

**Found by** a tester, a model, in Chromium at 0.3.0.

**Showed:** a relay of three valves had a load of 1, and "at or through" listed only its own flow.
**Cause:** every flow was counted along its device's way up.
**Fix:** a valve's commands are counted, listed and ranked along their planned way down. `plan` measures its ways on the simulated air and the page reads them from the plan, so only the summing is alike.
**Cost:** None.
**Test:** `test_a_relay_is_loaded_by_the_commands_that_pass_it`.
