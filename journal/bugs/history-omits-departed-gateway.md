# `history --kind gateways` lacked a removed gateway's rows

Found by the operator's tester, a model.

**How it showed.** After a dead gateway was taken off the list, history showed a night in which none was lost, and exited 0.

**Cause.** The command asked only for listed gateways.

**Fix.** It also asks for those in the directory's departures, and takes their names.

**Test.** `test_renamed_gateways.py`, `test_a_gateway_that_has_left_keeps_its_rows`.
