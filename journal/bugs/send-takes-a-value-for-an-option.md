# `send FLOW -.5` was taken for an option

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** the command failed as bad input.
**Cause:** CLI11 knows a negative number only by a digit after the sign.
**Fix:** such a word gets its zero first.
**Cost:** None.
**Test:** `test_a_value_may_begin_with_a_minus_and_a_point`.
