# `--any-one-loss` stopped watching early, and omitted lost loops

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** loops that `sim` loses 30 s after a loss were called interrupted, or not listed.
**Cause:** the watch ended at the first look, every 10 s, that found no loop lost.
**Fix:** it runs to its end.
**Cost:** a harmless loss is simulated for 30 s instead of 10 s.
**Test:** `test_a_loop_that_holds_at_first_after_a_loss_is_listed_if_it_falls_later`.
