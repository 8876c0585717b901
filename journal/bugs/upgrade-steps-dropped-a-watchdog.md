# The upgrade's steps never brought a valve its `watchdog_ms`

- **Found by** the operator's tester, a model.
- **Showed as** a valve that failed safe after 2,350 ms, where its new row said 1,350.
- **Cause.** The steps had their only `apply` before the edits that they ask for, and a stopped plant on several machines takes no edit.
- **Fix.** The steps make every edit of the lists, and copy devices' files, while the plant runs. Letting an old `.device` file keep the old default was rejected: it would shorten the watchdogs of plants that have run 0.4.0 with those files.
- **Cost.** None.
- **Test.** None: the fault was in the steps. The tester's control, which edits before the stop, keeps 1,350 ms.
