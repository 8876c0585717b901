# `plan` ran flows that the scenario had not opened

Found by the files' tester, a model.

**How it showed.** Flows that open after the watched seconds were run from the cold start, and cost a loop that `sim` holds.

**Cause.** An excerpt dropped every event outside it, and a flow without an `open` event exists throughout.

**Fix.** Such an event is put at the excerpt's end. No cost.

**Test.** `tests/planner/test_against_sim.py`.
