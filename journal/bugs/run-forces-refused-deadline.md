# `run` took a refused deadline once another cell of its row was eased

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** a deadline of 2 ms came into force with a longer period, and the flow delivered nothing.
**Cause:** easing any one field cancelled the whole refusal.
**Fix:** a refused <D, q> stays held back whatever else changes.
**Cost:** None.
**Test:** `test_a_row_that_was_not_granted_stays_out_whether_or_not_the_plant_runs`.
