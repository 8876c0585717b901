# The check from outside called a new holder's first command `unfenced`

**Found by** a tester who repeated that check, a model: seed 64107 with two radios, 2 commands of 6,216. Nine other seeds kept every promise.

**Showed:** each was the new holder's first command, dated 45 or 134 µs before that controller's own line `charge gained`. Both were confirmed, and issued after the command before them at the valve.

**Cause.** The check's controller sends inside `at_once`, which reads the clock, does what is due, calls the listeners, and then runs the work. If the takeover is what is due, `on_charge` comes first and the command second.
But the command bears the earlier reading, and the line `charge` the client's own clock. `check_valve` went by those dates, and gave the command to the tenure before. So the checker was wrong, and the valve was fenced.

**Shown again.** The record was gone. A standby on the live pilot tried a command every 300 µs inside `at_once` while its primary was killed. In 17 takeovers of 20, the first was dated before `on_charge`. In none was it sent before.
The seed kept every promise in a new run, which proves little, since the window is under 1 ms. Outside `at_once`, the library had [a race of its own](command-before-on-charge.md).

**Fix.** A command belongs to the last gain that is written above it in its diary. The order of the lines is the order in which things happened, so there is no tolerance.

**Not taken.** A tolerance would excuse a command that really went out first. Dating the gain by the library's clock would have `slow_takeover` take the library's word.

**The other rules.** `history_command`, `history_status`, `slow_takeover`, `taken_back` and `one_in_charge` also hold a line `charge` against other times. Each has 250 ms of room there, or errs to no finding, as `late` does with a line `deadline`.

**Tests.** In `test_drawn.py`, `test_a_first_command_that_is_dated_before_the_gain_that_it_follows` failed before the fix. With the same dates, `test_a_command_that_goes_out_before_its_controller_has_the_valve`
and `test_a_valve_that_swaps_such_a_first_command_with_either_neighbour` are still caught.
