# In OPC UA, a valve's value stayed `Good` for its whole watchdog

**Found** by a tester, a model. With a watchdog of a minute, the node was `Good` for a minute after the last write.

**Cause.** `Writer._try` aged a command by the watchdog alone.

**Fix.** A command ages as a reading does, from the last write that came in time, as in Modbus. It is lost at its watchdog's time at the latest.

**Cost.** None.

**Test.** `test_a_value_grows_old_when_writes_stop_however_long_the_watchdog_is`.
