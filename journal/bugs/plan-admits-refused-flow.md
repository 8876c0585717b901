# `plan` called a flow admitted that was refused all its life

Found by the files' tester, a model.

**How it showed.** A valve out of reach, opened for a while by the scenario, was "admitted", and `--fix` added nothing.

**Cause.** A flow that opens and closes counted as admitted if it had never lost an admission, and ended in no mark. A refused flow never has one to lose, and ends `closed`.

**Fix.** It must have had no mark at any time. No cost.

That was not enough. The tester of clients, a model, opened the valve for only 8 s, in which it is still `pending` and has no mark. A flow that sends must also have been admitted at some time.

**Test.** `tests/planner/test_against_sim.py`.

That in turn called a sound flow lost if it opened just before the score ended, as the tester of that fix, a model, found. The rule now holds only for a flow that has closed again.
