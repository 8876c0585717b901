# Beyond five a second, Sparkplug refusals left no trace

- **Found by** a tester, a model.
- **Showed as** five of eight refused valves in the log and the audit trail.
- **Cause.** The rest were dropped uncounted, as were repeats and those of the last second before a stop.
- **Fix.** Twenty kinds a second are named, with how often each came, and the log counts the rest. Gateways still store ten kinds a minute, and count the others.
- **Cost.** None.
- **Test.** `test_sparkplug.Sparkplug.test_each_write_is_sent_in_time_or_refused_with_its_reason`.
