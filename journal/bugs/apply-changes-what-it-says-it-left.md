# `apply` changed what it said it had left

Found by the operator's tester, a model.

**How it showed.** A refused row's new `max` was in force, and a refused change deleted the gateways' saved limits.

**Cause.** Only the promise and traffic were put back, and the limits were written before the checks.

**Fix.** The range and loop are put back too, and the limits are written after the checks.

**Test.** `test_lists.py`, `test_a_removal_comes_at_once*`.
