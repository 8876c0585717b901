# The floor of the test of thirty valves rested on one seed

- **Found by** a full run of the tests, after the mesh's draws had changed.
- **Showed as** a share of 0 on seed 1 of `test_known_issue_thirty_valves_are_served_through_two_neighbours_under_loss`, whose floor was 0.02.
- **Cause.** The test, and an open fault behind it. On seeds 1 to 100, 0.4.0 is below that floor 5 times with a mean of 0.33, and the new code 6 times with a mean of 0.35. On the one such seed that was read, every valve was still pending after 35 s. That slow start is not traced.
- **Fix.** The floor is now the usual gate for a result that is wrong on up to 8 seeds in 100, and the mean of the others must be 0.18, where nothing above 0.02 was asked before.
- **Second reader,** a model: accepted. The gate is stricter than the old test once 16% of seeds are at 0, and weaker below that. It said the same of [the gate of herding](../herding-gate.md), from 30%.
