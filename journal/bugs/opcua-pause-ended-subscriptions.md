# A pause of the OPC UA server ended healthy callers' subscriptions

- **Found by** a tester, a model.
- **Showed as** 8 of 8 subscriptions that gave nothing more after a pause of 3 s, at an interval of 20 ms. Nobody was told.
- **Cause.** asyncua makes up for every missed interval at once. Each that finds no Publish request counts against the subscription's lifetime, which so ran out before the caller could answer.
- **Fix.** `Subscription` skips the intervals that the server has missed.
- **Cost.** On an overloaded server, an abandoned subscription lasts longer than its lifetime.
- **Test.** `test_a_subscription_outlives_a_pause_of_the_server` in `tests/opcua/served_values.py`.
