# A promised takeover moved a valve to a command that no longer held

- **Found by** the tester of the fixes of valves' states, a model.
- **Showed as** a valve that stepped back one or two commands in 8 takeovers of 10, and a restarted valve that opened to its old 80 before it shut.
- **Cause.** The new `repeat_position` sent the last confirmed command at once, while later receipts were on their way, and however old it was.
- **Fix.** It waits until the next command's receipt would have come, and repeats nothing that is older than the default watchdog, or than 5 s. The tester showed that the first limit alone still opened a restarted valve with a period of 10 s.
- **Cost.** With a watchdog too short for that wait, the valve can still step back: 8 times in 10 at 700 ms. That and the limit on age [have since been fixed](promised-takeover-late-in-a-long-watchdog.md).
- **Test.** `test_a_promised_takeover_goes_back_to_no_command_that_was_replaced` and `test_a_promised_takeover_repeats_no_command_that_nobody_keeps_sending`.
