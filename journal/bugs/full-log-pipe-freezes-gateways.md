# A stalled log reader froze the gateways

Found by the files' tester, a model.

**How it showed.** With standard error a full pipe, each gateway blocked at its next line, for good.

**Cause.** A blocking write on the loop.

**Fix.** Lines queue for another thread, up to 256 KiB; then they are dropped and counted. `poll` before the write would not cover a log on a disk that hangs, and `O_NONBLOCK` would change the pipe for its other writers.

**Cost.** An exit waits up to a second for a stalled log. SIGKILL can lose the last line.

**Test.** `LogDeathTest.AStalledReaderHoldsUpNothingAndIsToldWhatItMissed`.
