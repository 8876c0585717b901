# On a slow flash, the old controller's commands undid its successor's fence

Found by the record's tester, a model, by reading. It was shown in a test of the valve, not on real processes.

**How it showed.** Where the fence's sync takes longer than D, a new controller's first command is lost. The valve then went on obeying the old one, which wrote its own fence back. So each command of the new one was a first command.

**Cause.** The fence was on the flash, but took effect in memory only with a hand-over.

**Fix.** It takes effect once it is written, as it would after a restart.

**Test.** `Commands.OfTheOldControllerDoNotUndoAFenceWhoseCommandASlowFlashHasCost`.
