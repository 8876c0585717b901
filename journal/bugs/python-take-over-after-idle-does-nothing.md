# Python's `take_over=True` did nothing after the program had been idle

**Found** by a tester, a model. It timed out in 13 of 14 calls.

**Cause.** The first status after the pause still said `in_charge`, so the wish was dropped.

**Fix.** The wish stands until the valve can be commanded, which needs fresh word from the gateways.

**Cost.** None.

**Test.** `test_a_program_that_was_idle_takes_its_valve_back_with_its_first_call`.
