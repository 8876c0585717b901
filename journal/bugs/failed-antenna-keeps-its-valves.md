# Slow valves stayed admitted while their commands went to a gateway whose antenna had failed

**Found by** a tester, a model, on a live plant at 1f756eb5.

**Showed.** One gateway of three lost its radios, while its process and wire stayed up. Valves with a period of 10 s were soon heard by the others, and were not marked until a command was lost. Commands sent 3.1 s and 4.0 s after the fault were promised and lost, though a mark is due within 2 s. In the simulator that happens up to 7 s after it. If the gateway is killed instead, none is.

**Cause,** from reading the code. A valve's heartbeats renew its lease through any gateway. The failed one goes on announcing its planned way down, in `report_ways_down`, until it stops being ready after 5 s or more. `RoutesDown::best` does not ask whether that gateway still hears the valve.

**Fix.** [A valve's lease rests on proof that commands reach it](../downlink-lease.md).

**Tests.** `Rejoining.SlowValvesAreNotPromisedWhileTheirCommandsGoToAFailedAntenna` and `SlowValve.*`.
