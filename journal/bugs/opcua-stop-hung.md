# `punctual opcua` hung at a stop if a caller reconnected

- **Found by** a tester, a model.
- **Showed as** a process that only SIGKILL ended, at every second or third stop with eight callers.
- **Cause.** asyncua closes its listener after its connections, and then waits for those that came in between.
- **Fix.** `Front.stop` closes the listener first, aborts the connections and waits for none.
- **Cost.** Answers that are still on their way at a stop are dropped.
- **Test.** `test_subscriptions.Subscriptions.test_the_server_stops_though_callers_keep_coming`.
