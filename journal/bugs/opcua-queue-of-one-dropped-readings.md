# An OPC UA queue of one dropped readings with no overflow bit

- **Found by** a tester, a model.
- **Showed as** 21 of 80 readings, at many clients' default settings.
- **Cause.** The standard gives a queue of one no overflow bit.
- **Fix.** Such a flow's queue is revised to hold two publishing intervals' readings.
- **Cost.** A display that wants only the latest value now gets them all.
- **Test.** `test_subscriptions.Subscriptions.test_an_interval_that_is_too_short_and_a_queue_of_one_are_revised`.
