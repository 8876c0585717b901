# `status()` said `admitted` straight after the process had been frozen

Reported by a tester, a model, whose script was lost.

**Cause.** The calls that change something move the controller's clock on first. `status` did not, so a program that asked before its loop's next turn got the state from before the pause.

**Fix.** `ControllerClient::status` first does whatever has fallen due. Listeners are still told only from the loop.

**Cost.** One reading of the clock for each call.

**Test.** `ControllerClient.StatusAllowsForTheTimeInWhichTheProcessDidNotRun`, whose clock jumps.
