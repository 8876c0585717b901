# Replacing a gateway whose disk had failed jammed `apply`

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** `apply` listed the newcomer, and then waited for the failed gateway to save that. No edit of the file got it out.

**Cause.** A gateway counted as dead only if it did not answer, and only between changes. Every step, even an undoing one, needed all the other gateways.

**Fix.** A failed disk counts as a dead gateway. With one dead, an open change ends by majority, and the dead one is removed next. See [changing-gateways](../changing-gateways.md#when-another-gateway-dies).

**Cost.** None known.

**Test.** `StagesAndFaults.*AndAnotherHasItsDiskFail*` and `*AndAnotherDies*`.
