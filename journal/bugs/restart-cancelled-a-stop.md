# `restart` cancelled a stop for maintenance

- **Found by** the record's tester, a model.
- **Showed as** a gateway that still ran 25 s after SIGUSR1, and a `restart` that exited with 0.
- **Cause.** The restart replaced the program during the hand-over, and the next one knew nothing of the stop.
- **Fix.** A gateway that is handing over refuses a restart, and says why.
- **Cost.** None.
- **Test.** `test_restart.UnderRun.test_a_restart_does_not_cancel_a_stop`.
