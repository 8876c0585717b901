# A broken OPC UA channel stayed open

- **Found by** a developer, a model, with a tester's script for another bug.
- **Showed as** a caller that was not back 30 s after the server's restart. It had sent a request with its old token on the new connection.
- **Cause.** asyncua passes over a chunk that fails its checks, and neither answers nor hangs up.
- **Fix.** The server sends `BadSecurityChecksFailed`, logs it, and closes that connection.
- **Cost.** None.
- **Test.** `test_subscriptions.Subscriptions.test_a_message_for_another_channel_ends_its_connection`.
