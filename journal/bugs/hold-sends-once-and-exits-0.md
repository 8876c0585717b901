# `send --hold` sent one command and exited with 0

**Found** by a tester, a model. It did so when `--wait` ended while the gateways voted, in 7 of 26 tries.

**Cause.** A hold that was not ready fell through to the single command, which waits for the term.

**Fix.** It sends nothing, says `not_sent`, and exits with 1.

**Cost.** None.

**Test.** `test_a_hold_that_is_out_of_patience_sends_nothing`.
