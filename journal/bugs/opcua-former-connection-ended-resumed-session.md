# An OPC UA caller's dead connection ended the session that it had resumed

- **Found by** a tester, a model.
- **Showed as** writes that all got `BadSessionNotActivated` from a minute after the caller had reconnected, and a valve that failed safe. The server had not heard the former connection end.
- **Cause.** Each connection closed its session when it timed out or ended, even if another had the session by then. And the code for a session that had ended told no caller to open a new one.
- **Fix.** A session belongs to the connection on which it was last activated, and the former one is cut. A session that has ended gives `BadSessionIdInvalid`.
- **Cost.** None.
- **Test.** `test_subscriptions.Subscriptions.test_a_resumed_session_outlives_its_former_connection_and_one_that_has_ended_says_so`.
