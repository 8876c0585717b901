# What testers found in the speed work and its fixes

The testers are models that wrote none of the code. Each had about half an hour with the unchanged programs, on a host whose load was 60 to 130 on 32 cores.

| part | what was run | finds | of those, caused by the changes |
|---|---|---|---|
| lost commands, bare receipts, audit rows, cursors | 121 episodes of faults, 37,946 obeyed commands | 6 | 0 |
| valves' states, takeovers, followers | 48 takeovers, 60 faults beside 6 followers | 3 | 2 |
| restarts, shared links, shared writes | several hundred restarts | 2 | 1 |
| heartbeats, rations, the survey | directed runs, and about 600 simulated plants | 2 | 2 |
| a record of clients' requests, and the second fixes | `check_promises.py` on two seeds, 72 episodes, 10,896 obeyed commands | 3 | 1 |

No receipt confirmed another payload, and no row was doubled. Both runs of `check_promises.py` kept every promise.
Two fixes were undone, since they did more harm than their bugs: [the wait for a valve's charge](bugs/charge-came-before-the-restart-was-known.md), and [air for slow marked valves](bugs/tiny-budgets-take-trials.md).
No tester tried those two undos, [the restart beside a silent peer](bugs/restart-beside-a-silent-peer.md), [the end of a sensor's rest](bugs/sensors-rest-after-the-fault.md) or [the smaller device](bugs/device-outgrew-its-memory.md).

## Leads that may be regressions

All are from the simulator, against ddaa6cf0.

- **Wi-Fi on a large plant.** With 300 sensors, and Wi-Fi on 13 channels for a fifth of the time, two seeds had 61 and 113 marks in place of 0 and 1, and shares of 0.98 and 0.95. The suspects are 0ea70267 and e8c39f6d. Plants of 40 and 100 sensors are as before.
- **Lesser valves with small budgets return later.** Four of priority 1 at 100 ms, <1 s, 0.995>, behind a repeater with 25 sensors, were frozen for 3 s. In 3 of 9 seeds one was still out at 300 s, once until 743 s. Before, all were back by 237 s.
- **Six sensors at q = 0.998** with a `min_period_ms` of 100, over three hops, have a share of 0.34 to 0.84, in place of 0.79 to 0.94.
- c509ad9b stops extra heartbeats whenever a path's verdict is not `fits`, which may keep slow sensors out in a calm plant.
- The pilot's `faults` gave 0.888 on one build and 0.933 on another. `time_to_mark.py` had 93% and 94% in time for two sensors, where 95% is promised.

## Other leads

- Swarm seed 720065 failed `history_lacks_fail_safe` on a build with bare receipts. Seed 1048 repeats a reading.
- A controller that is killed within 0.3 s of a `restart` can leave a warning though nothing is missing. So can links that are only reset as it dies.
- 190 commands said `unknown`, though history has their receipts. They may only have been late.
- A warning about commands is withdrawn 3 s after a peer's word, with no proof that the rows have spread.
- By reading, `disk.note` survives a `restore` into a state folder that still exists.
- In a starved run of Marrowind, Modbus understated an age by 13 to 21 ms.
- A valve whose way up to the gateways is dead was lost for good, apparently at a second whole plan.
- These tests are wrong on some seeds, so any change of the mesh can fail them: `AnothersAcknowledgement.CostsNoReading…` (21 of 120), `SlowCheckpoints.ExcuseOnlyThreeMarks…` (3 of 100), `RationInAQuietPlant` (1 of 300) and `test_long_commands` (1 of 360).
