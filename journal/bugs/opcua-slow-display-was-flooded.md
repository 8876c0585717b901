# An OPC UA display with a long interval was sent a hundred times the values that it asked for

- **Found by** a tester, a model.
- **Showed as** 45,000 to 65,000 values in 40 s, where 0.4.0 sent 288 to 672. Another subscriber lacked up to 37 of 650 readings meanwhile, but the machine was too busy to show that this was why.
- **Cause.** The [revision of a queue of one](opcua-queue-of-one-dropped-readings.md) had no limit. While the server encodes such an answer it serves no readings, and after 0.2 s it serves only each flow's latest.
- **Fix.** Such a queue is revised to ten at most. What it drops beyond that sets the overflow bit.
- **Cost.** A caller that wants more than ten readings an interval must ask for its queue. One that asks for thousands of values at once can still hold the others up, who then see the overflow bit.
- **Test.** `test_subscriptions.Subscriptions.test_an_interval_that_is_too_short_and_a_queue_of_one_are_revised`.
