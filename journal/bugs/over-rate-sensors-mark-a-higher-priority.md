# Sensors that exceed their rate get a flow of a higher priority marked

- **Found by** a tester, a model. It is **fixed**.
- **Showed as** a flow of priority 0 that misses for some seconds, and is marked on 24 of 30 seeds, as thirty sensors of priority 2 burst to twenty times their rate.
- **Cause.** `Source::send` lets about 20 excess readings through, and `Reporter::tell_of_gap` adds a proof to each. `rank_of` gave every proof the first rank.
- **Fix.** One word of a short gap in 250 ms keeps the first rank, and so does the report of the excess, which is what marks the flow. The other words have their flow's rank, like the readings that they go with.
- **Test.** `test_sensors_over_their_rate_cost_priority_0_nothing`.
