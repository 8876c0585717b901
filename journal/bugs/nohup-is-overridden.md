# `nohup punctual run` stopped at a hang-up

Found by the files' tester, a model.

**How it showed.** The whole plant stopped with status 0 when the terminal closed.

**Cause.** A handler was installed over the inherited SIG_IGN.

**Fix.** `Loop::on_signals` leaves an ignored SIGHUP alone, in every program. SIGINT is still taken: shells ignore it in every background job, and scripts stop those with it.

**Cost.** None.

**Test.** `HangUpDeathTest.StopsTheLoopUnlessItWasIgnored`.
