# A signal killed `send` between the valve's move and its history row

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** SIGTERM ended it with no output, and history lacked the command.
**Cause:** it handled no signal.
**Fix:** a signal ends the waiting, and the planned exit then stores the row and prints the outcome.
**Cost:** None.
**Test:** `test_a_signal_loses_neither_the_outcome_nor_the_row`.
