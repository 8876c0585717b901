# Closed loops

`examples/loops` runs a plant's control loops over the mesh, which is what the deadlines are for. After `make build`:

```
examples/loops/plot.py plants/marrowind plants/marrowind/scenarios/alarm.toml --out docs/loops.png
```

It simulates the scenario once for each router, which takes 5 minutes of processor time for Marrowind and 3 s for the
pilot. It needs Debian's `python3-matplotlib`.

![The control error of Marrowind's 40 loops through the alarm](loops.png)

| router | RMS error, % of span | worst error | valves in their safe position, of 180: mean | most |
|---|---|---|---|---|
| `punctual` | 0.90 | 5.1 | 0 | 0 |
| `mta` | 1.31 | 19.6 | 1.71 | 8 |
| `etx` | 1.30 | 31.2 | 1.34 | 8 |
| wires | 0.89 | | 0 | 0 |

Method: the alarm's 120 s, with one seed, at commit `c51ec07`, where `punctual` was an unplanned mesh, and the baselines did not hold frames and so were far weaker. "Wires" is the same PIDs and vessels with no delay and no loss. The
baselines' error goes with their tripped watchdogs, so a valve that held its last position would show a smaller gap.
The pilot's alarm overloads no router, and all three give 0.89 to 0.90.

## The model

A loop is the flows that share a name in the `loop` column. The model is a simple one of our own, and no real plant's.

| part | model |
|---|---|
| vessel | the pressure follows the valves' mean position less the load, with a lag of 2 s |
| load | a wave of ±2% over 30 s. While any alarm holds, every vessel also has 15% more, and a wave of ±5% over 15 s |
| sensors | send the pressure, without noise, whenever the scenario has them send |
| valves | follow their last command with a lag of 0.3 s. When the watchdog fires, 3 periods + D after a command, or power goes, they close until the next one |
| controller | a PID (gain 3, integral 2 s, derivative 0.2 s) holds 50%. Every 250 ms it takes the loop's newest reading and commands all its valves |

The controller commands a valve whatever its flow's state. If a loop has had no reading for 3 periods + D, it stops
commanding, and the watchdogs make the loop safe. All other flows send what the scenario asks, so the air is as busy as in
`punctual sim`. These runs are not audited, since a pressure can repeat and a record's payloads must not.

| file | job |
|---|---|
| `loop_controller.cpp`, `pid.hpp` | the controller. It uses only the [library's](../docs/library.md) `ControlPort` |
| `field.cpp` | vessels and valves |
| `closed_loops.cpp` | joins both to the simulator |
| `simulate.cpp` | `build/bin/loops-sim PLANT SCENARIO ROUTER`, which prints the error as CSV |
| `live.cpp` | `build/bin/loops-live FOLDER`, the same controller for a running plant |

## Live

```
punctual run plants/pilot
build/bin/loops-live "$(punctual credential pid --command)"
```

It prints once a second how many loops it has readings for and how many valves are admitted. The sensors of `punctual run`
send a fixed wave that no valve affects, so there the loops are open and the PIDs run to their limits.
