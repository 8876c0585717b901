# A client that had been paused went on showing an old fail-safe

**Found** by a tester, a model. The valve was moved to 80 during a pause of 3 s. The client kept `failed_safe=True`, and got no `last_confirmed`.

**Cause.** A silent client is sent no receipts, and got none on resuming. The one that came with a valve's votes went to another object than the one that judged the action.

**Fix.** One object has both, and a gateway recalls the valves to a client from which it has withheld evidence. See [the design](../valve-state.md).

**Cost.** One message after each pause.

**Test.** `RecalledValves.ComeAgainToAClientThatWasPaused` and `ValvesState.ARecalledReceiptEndsAFailSafe`.
