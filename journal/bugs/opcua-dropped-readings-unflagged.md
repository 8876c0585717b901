# The OPC UA server dropped timely readings with no overflow bit

- **Found by** a tester, a model.
- **Showed as** 541 of 250,611 readings missing in Marrowind's alarm.
- **Cause.** Readings expired while the thread that takes them waited for Python's lock, and only those that `Feed` skipped itself were flagged.
- **Fix.** A gap in a flow's serials is flagged if the server has missed any reading, or has stalled, since that flow's last. Threads take turns ten times as often, so fewer expire.
- **Cost.** A loss on the radio that falls into such a time is flagged too.
- **Test.** `test_subscriptions.Subscriptions.test_what_the_server_leaves_out_or_cannot_type_is_said`.
