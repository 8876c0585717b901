# In the simulator, a power cut in a new plant's first millisecond spent every budget

- **Found by** the swarm, on seed 473, and traced by a model.
- **Showed as** twelve flows refused for 2,000 messages, since "the record of its misses was lost with the gateways' disks". No disk had been lost.
- **Cause.** All gateways lost power after they had raised their boot counters, and before their first sync. A real gateway [makes its store first](empty-disk-vouches-for-budgets.md), and the simulated one did not.
- **Fix.** It does now.
- **Test.** `Restarts.ANewPlantLosesPowerBeforeAnyGatewayHasSynced`.
