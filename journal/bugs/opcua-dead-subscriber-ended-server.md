# A dead subscriber ended the OPC UA server

- **Found by** a tester, a model.
- **Showed as** a `RecursionError`, after a caller with a publishing interval of 0 was killed.
- **Cause.** At 0, asyncua publishes from within each notification, and again from within the subscription's expiry.
- **Fix.** Intervals are revised to between 20 ms and an hour, and lifetimes to at least three keep-alives.
- **Cost.** None, since readings are served every 20 ms.
- **Test.** `test_subscriptions.Subscriptions.test_an_interval_that_is_too_short_and_a_queue_of_one_are_revised`.
