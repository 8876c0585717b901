# A restored state folder blinded a running controller

Found by the operator's tester, a model.

**How it showed.** No reading in 70 s, under a mark that said to wait.

**Cause.** The boot counters and the gateways' record of them went back together. The controller dropped every reading as out of order.

**Fix.** `run` keeps the counts outside the state folder, and raises a counter that is behind them. For another machine, the controller keeps a record of its own, and marks the
flow `boot_counter` with the count to set. Taking the lower serials was rejected: they would repeat ones that it had handed over.

**Cost.** The copy is written when `run` starts and stops. After a kill it may be behind, and the mark is then what is left.

**Test.** `RestoredState.UsesNoBootCountAgain`, `RestoredPlant.ABootCounterThatWentBack*`.
