# A log reader that had gone killed the gateways

Found by the files' tester, a model.

**How it showed.** All three died of SIGPIPE at their next line, and so did `run`.

**Cause.** Nothing dealt with SIGPIPE.

**Fix.** `log_line` writes from a thread that takes no signal, so the write only fails. `run` and the bridges log by it too. Ignoring SIGPIPE for the whole process would have changed `history | head`, and users' own programs.

**Cost.** The lines are lost.

**Test.** `LogDeathTest.AReaderThatHasGoneEndsNothing`.
