# A Python program died of SIGSEGV as it ended

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** one exit in 170, with a daemon thread reading and a gateway off.
**Cause:** the session's thread ran on while the exit handlers took OpenSSL apart.
**Fix:** `Py_AtExit` closes every session first. Python's own `atexit` would have woken daemon threads with an exception.
**Cost:** None.
**Test:** `test_no_thread_of_a_connection_runs_on_into_the_exit_handlers`.
