# The heartbeats of refused sensors get a flow of priority 0 shed

- **Found by** a tester, a model. It **is open**.
- **Showed as** a flow of priority 0 that loses 40% for good, beside eighty refused sensors of priority 3 with q = 0.999, in a quiet plant.
- **Cause.** `Reporter::change` sends a heartbeat every 100 ms for a small budget, even if the flow is refused. `rank_of` gives every proof the first rank.
- **Fix.** None was tried. A refused flow needs no urgent heartbeats, and a proof could have its flow's rank.
- **Test.** `test_known_issue_heartbeats_of_refused_sensors_cost_priority_0_nothing`, which is expected to fail.
