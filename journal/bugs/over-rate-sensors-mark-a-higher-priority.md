# Sensors that exceed their rate get a flow of a higher priority marked

- **Found by** a tester, a model. It **is open**.
- **Showed as** a flow of priority 0 that misses for some seconds, and is marked on 24 of 30 seeds, as thirty sensors of priority 2 burst to twenty times their rate.
- **Cause.** `Source::send` lets about 20 excess readings through, and `Reporter::tell_of_gap` adds a proof to each. `rank_of` gives every proof the first rank.
- **Fix.** None was tried. A proof could have its flow's rank.
- **Test.** `test_known_issue_sensors_over_their_rate_cost_priority_0_nothing`, which is expected to fail.
