# `send --take-over --promised` tripped the valve that it took

**Found** by a tester, a model. The valve got nothing for 1.7 s, failed safe, and then went to the new value, in 5 of 5 tries. Python's `wait_until_ready` did the same.

**Cause.** It ousted the holder, and then waited for admission while it sent only openings, which don't feed the watchdog.

**Fix.** From the moment that it has the valve, it repeats the last confirmed command in every period, with `client::repeat_position`. The other way would be to wait for the holder's admission and then send at once. But only the controller in charge can promise a command, so that one would not have been promised.

**Cost.** History has those repeats as the taker's commands. If the flow can't be admitted, the valve stands still for all of `--wait`, and then goes back to its controller.

**Test.** `test_a_promised_takeover_keeps_the_valve_in_place_until_its_command`, and `test_a_promised_takeover_keeps_the_valve_in_place` for Python.
