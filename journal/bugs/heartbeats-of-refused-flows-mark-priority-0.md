# The heartbeats of refused sensors get a flow of priority 0 shed

- **Found by** a tester, a model. It is **partly fixed**, and the tester's live script still shows it.
- **Showed as** a flow of priority 0 that loses 40% for good, beside eighty refused sensors of priority 3 with q = 0.999, in a quiet plant.
- **Cause.** `Reporter::change` sent a heartbeat every 100 ms for a small budget, even if the flow was refused. `rank_of` gave every proof the first rank. The plan had room for a heartbeat every 1.35 s, so the rest collided in windows until links counted as broken.
- **Fix.** Only the heartbeats that a lease needs have the first rank. The [extra ones](../mesh-heartbeats.md) have their flow's, and go last once it is given up. They stop while it is shed, its path fails, or the last one still waits. On a crowded way, a flow that is not admitted sends them only in turns. The plan counts them.

| simulated seeds on which priority 0 kept its promise | from 60 to 80 s, of 9 | from 60 to 120 s, of 16 |
|---|---|---|
| ranks alone | 3 | |
| ranks and stops | 5 | |
| ranks and the plan | 7 | |
| all three | 9 | 9 |
| and turns | | 14 |

- **A wrong belief.** The 9 of 9 passed for a fix, until the live script failed twice. It runs for longer.
- **What is left.** In the simulated runs that were read, priority 0 is no longer shed. But the relay that the crowd shares goes silent for tens of seconds, probably since their tries collide, which no rank prevents. In those two, 8 to 20 of the eighty were admitted just before, and those send all the time. Live, on a heavily loaded machine, the script showed it in four runs of five. Priority 0 missed 5, 84, 362, 472 and 600 readings of 600, and 312 and 325 before any change. So live it is no better on average, and sometimes worse. The control passed. That was not traced.
- **Tests.** `SmallBudget.*` and `test_heartbeats_of_refused_sensors_cost_priority_0_nothing`. `test_known_issue_their_heartbeats_never_cut_its_relay_off` shows what is left.
