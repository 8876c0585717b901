# `watch` and the page showed a dead valve as `pending`

Found by the connectors' tester, a model, with a second primary.

**Cause.** Of two keepers, the observer believed the first that it heard, even one that did not have the valve.

**Fix.** Each stated row says whether its keeper has the valve. That keeper comes first, then one that has decided the flow, then the first heard. It costs a byte a row.

**Test.** `Observers.ASecondPrimary*`.
