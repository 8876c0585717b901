# A killed `apply` forgot that a gateway had to stay

**Found** by a tester, a model, at 726987eb. `apply` refused to remove the only gateway that could serve a sensor. It was run again and killed after 2 s. The next `run` removed that gateway, and the sensor was no longer heard.

**Cause.** `Change::apply` began by writing its note of refusals with an empty list of needed gateways.

**Fix.** Since 897748d8, it starts from the list in the last note, less the gateways that are wanted again or have gone.

**Cost:** none.

**Test.** The end of `test_one_stays_if_a_flow_loses_its_promise_without_it`. The tester's script showed the bug in three runs of three before the fix, and did not when it was run again.
