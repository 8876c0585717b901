# A flow's panel mixed the present into a past moment

**Found** by a tester, a model. At a past second, an admitted valve had failed safe at a later time, and a sensor had its present reading.

**Cause.** The panel's values took no account of the chosen moment.

**Fix.** At a past moment it leaves out the reading and the later actions.

**Cost.** None.

**Test.** `test_a_past_moment_has_no_later_action_or_reading`, in a browser.
