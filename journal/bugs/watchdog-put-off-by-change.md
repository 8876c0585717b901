# A change of period or deadline put a valve's watchdog off

Found by the library's tester, a model: it fired 27.8 s after the last command, where 15.6 s was due.

**Cause.** A change armed it from the time of the change.

**Fix.** It counts from the last command. That alone would trip a valve at once when a period of an hour becomes 250 ms, before its controller could know. So a shorter time counts from the change, and ends no later than the old one.

**Cost.** None.

**Test.** `Watchdog.IsNotPutOffByAChangeAfterTheLastCommand`.
