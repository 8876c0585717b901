# `plan` called an alarm carried that lost every loop

Found by the files' tester, a model.

**How it showed.** Under a `loss` event from 0, the scenario's alarm had a share of 0.2, and the same answer gave that alarm as the largest that is carried.

**Cause.** The alarms were tried on a plant without events, and the scenario's own run counted only if it passed.

**Fix.** They are tried under what holds throughout, and a scenario's alarm that fails bounds them. It costs one more run for such a scenario.

**Test.** `tests/planner/test_against_sim.py`.
