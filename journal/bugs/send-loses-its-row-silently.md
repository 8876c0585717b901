# `send` exited 0 though its command's row was lost

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** if the client's network failed for 3 s just after the valve had moved.
**Cause:** `finish` gave up after 2 s, and did not say so.
**Fix:** `history_kept` says whether history is stored. `send` then tries for 10 s more, and warns if that fails too. Only the client writes the row, so a longer break or a kill still loses it; that is K122.
**Cost:** None.
**Test:** `test_a_break_of_a_few_seconds_at_its_end_loses_no_row`.
