# A Sparkplug write was obeyed long after its deadline

- **Found by** a tester, a model.
- **Showed as** a valve with D = 100 ms that moved 450 ms after the bridge's socket had the write.
- **Cause.** A write was dated when libmosquitto read it.
- **Fix.** A write is dated when its socket was last seen empty. What it has waited in the broker is still bounded only by its timestamp, within 2 s.
- **Cost.** A write counts as up to 10 ms older than it is.
- **Test.** `test_sparkplug.Sparkplug.test_each_write_is_sent_in_time_or_refused_with_its_reason`.
