# A follower of a loop dropped an area that was down at its start

Found by a tester, a model, on real processes.

**How it showed.** South's 5 commands were never printed, and nothing warned.

**Cause.** An area with no part of any name was left out, though it had sent no lists.

**Fix.** An area without lists keeps each bare name, and so does every area if a loop is followed. It is judged by its lists once it has them. An area that a cursor lacks begins where the others began.

**Cost.** A follower of a loop has a scan in every area.

**Test.** `test_a_loop_is_followed_in_an_area_that_was_off_and_read_in_one_that_it_has_left`.
