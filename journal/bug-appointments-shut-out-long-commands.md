# Lesser sensors' appointments shut out a valve's long commands (open)

Found by the mesh tester, a model, on live processes. A line of six sound hops has a valve of priority 0 with commands of 64 bytes (every 2 s, D = 1 s), and three sensors of priority 2 at 20 readings a second.
In 3 of 8 plants the valve got 0, 1 and 3 of 28 commands, while every reading arrived and nothing was shed. It was marked in time, but as `no_route`, and for as long as the sensors sent. Commands of 5 bytes all arrived. f5a17a5 has it too.

**Cause.** A command goes by contention, when both ends are free. It needs 11 ticks of the cycle's 64, and two relays' appointments can leave no such run in common:

```
own    ..............########..########............#########.##########
theirs ########................########..##################............
```

`Calendar::opening` then takes the sender's next free run, so each try falls at the same one or two places, where the receiver is in an appointment.
A command takes its own node's appointments only when it is nearly out of time, and after 8 failures it is sent back long before that. The link then counts as broken and the way is withdrawn. The gate sees no late message, so it sheds nothing.

**Test.** `LongCommands` in `tests/cases/test_long_commands.py` simulates the plant on 20 seeds.
