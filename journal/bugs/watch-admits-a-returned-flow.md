# `watch` showed a flow that came back within 6 s as admitted

**Found by** the third tester of clients and connectors, a model.

**Cause:** an observer passes over the keeper's `closed` for a flow that is off the lists, and so kept its `admitted` for three rounds.
**Fix:** it forgets what was said of a flow when that leaves the lists.
**Test:** `Observers.AFlowThatReturnsIsNotAdmittedOnItsKeepersWordFromBefore`.
