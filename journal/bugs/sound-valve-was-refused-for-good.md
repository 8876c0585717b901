# A valve with a good path and its whole budget was refused for good

- **Found by** the mesh's tester, a model.
- **Showed as** 0 of 1,250 commands, for a valve at 40 ms that could not be reached for 5 s as it was opened.
- **Cause.** No trial ran while a budget's worth of commands had no answer. Without a trial the commands were spare, found no room, and stayed unanswered.
- **Fix.** `Trial::on_unanswered` starts the trial again, but keeps its air for 3 s, and then rests as a failed trial does. So the state no longer depends on messages that it keeps from being sent.
- **Cost.** A fast valve that is heard but deaf now takes a trial's air for part of the time, as a slow one always did.
- **Test.** `StarvedValves.OneThatCouldNotBeReachedAsItWasOpenedGetsItsTrial`, which also fails with idle appointments lent.
