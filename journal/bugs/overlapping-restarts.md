# `restart` said "it is not running" of a gateway in mid-restart

**Found by** a tester, a model, in 2 of 12 overlapping calls. Without names, `restart` would have passed over that gateway.

**Cause.** The lock that names the process is released while the new program loads. Two calls also cleared each other's outcome.

**Fix.** Restarts take turns, by a second kind of lock on the same file. `restart` holds it, or the deputy does after a plain SIGUSR2. A call waits up to 60 s.

**Test.** `test_a_restart_waits_for_one_that_is_under_way` in `tests/live/test_takeover.py`.
