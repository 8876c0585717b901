# History of a loop omitted an area that the loop had left

Found by a tester, a model, on real processes.

**How it showed.** The answer had none of a removed valve's 5 commands, and exited with 0.

**Cause.** `locate_all` looked for a loop only among the listed flows.

**Fix.** With `Removed::too` it also looks at the loops that flows have left.

**Cost.** None.

**Test.** `test_a_loop_is_followed_in_an_area_that_was_off_and_read_in_one_that_it_has_left`.
