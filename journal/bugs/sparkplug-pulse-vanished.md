# The first of two quick Sparkplug writes vanished

- **Found by** a tester, a model.
- **Showed as** a write that was neither sent nor refused, 5 times of 5 on a free valve.
- **Cause.** Each valve had one place for a write that waits. A message that had a value twice kept only the last.
- **Fix.** `bridge::WriteQueue` keeps each valve's writes in order, and a value that comes again begins the next command.
- **Cost.** None.
- **Test.** `QueuedWrites.APulseToAFreeValveIsSentWholeAndInOrder`, and `test_sparkplug.Sparkplug.test_each_write_is_sent_in_time_or_refused_with_its_reason`.
