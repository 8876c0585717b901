# An OPC UA display with a long interval cost other callers their readings

- **Found by** a tester, a model.
- **Showed as** readings that a historian lacked each time that a display, which had asked for the latest of 48 values every 10 s, was served.
- **Cause.** The [revision of a queue of one](opcua-queue-of-one-dropped-readings.md) had no limit, so the display got 9,600 values at once. Encoding them held the server up for so long that it served only each flow's latest reading.
- **Fix.** Such a queue is revised to ten at most. What it drops beyond that sets the overflow bit.
- **Cost.** A caller that wants more than ten readings an interval must ask for its queue. One that asks for thousands of values at once can still hold the others up, who then see the overflow bit.
- **Test.** `test_subscriptions.Subscriptions.test_an_interval_that_is_too_short_and_a_queue_of_one_are_revised`.
