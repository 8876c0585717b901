# One callback's exception made `ComplexClient` forget the other waiting flows

**Found** by a tester, a model. They were never opened, and `unopened` did not name them.

**Cause.** The wishes had been moved into a temporary, which the exception destroyed.

**Fix.** Every wish has its turn, and then the first exception is thrown.

**Cost.** If two callbacks throw at once, only the first exception is seen.

**Test.** `ComplexClient.OpensEveryWaitingFlowThoughOnesCallbackThrows`.
