# Python's `subscribe` waited for a silent area

**Found** by a tester, a model. A restarted controller waited 3 s, and a valve in a sound area failed safe.

**Cause.** It waited for the lists of each named area, which a subscription does not need.

**Fix.** For a full name it waits only until 0.25 s after connecting, so that a sound area can still name a mistake. Calls that need an area's lists, and bare names, wait as before.

**Cost.** A mistaken name in an area that answers later than that is found only by `unopened`.

**Test.** `test_a_subscription_waits_for_no_area_that_is_silent`.
