# The heartbeats of refused sensors get a flow of priority 0 shed

- **Found by** a tester, a model. It is **fixed**.
- **Showed as** a flow of priority 0 that loses 40% for good, beside eighty refused sensors of priority 3 with q = 0.999, in a quiet plant.
- **Cause.** `Reporter::change` sent a heartbeat every 100 ms for a small budget, even if the flow is refused. `rank_of` gave every proof the first rank. The plan had room for a heartbeat every 1.35 s, so the rest collided in windows until links counted as broken.
- **Fix.** Only the heartbeats that a lease needs have the first rank. The [extra ones](../mesh-heartbeats.md) have their flow's, go last once it is given up, and stop while it is shed, its path fails, or the last one still waits. The plan counts them.
- **Not enough.** With ranks alone, priority 0 held on 3 seeds of 9. With the stops too it held on 5, with ranks and the plan on 7, and with all three on 9.
- **Test.** `test_heartbeats_of_refused_sensors_cost_priority_0_nothing` and `SmallBudget.*`.
