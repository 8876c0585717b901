# `apply` put a harder row in force untried if its flow was marked

Found by the operator's tester, a model.

**How it showed.** Exit 0, and the flow stayed degraded.

**Cause.** Only admitted flows were put on trial, and the others were not held back either.

**Fix.** All are tried, and one that is not admitted by the end gets its old row back. Refusing it outright was rejected: a flow marked `over_rate` needs just such a row.

**Cost.** The row of a sensor that is switched off can't be made harder by `apply`.

**Test.** `test_lists.py`, `test_a_removal_comes_at_once*`.
