# Lesser sensors' appointments shut out a valve's long commands

**Closed.** This was a fault of the mesh that [has been deleted](../deleting-the-old-mesh.md). The rest of this page is from before that.

Found by the mesh tester, a model, on live processes. A line of six sound hops has a valve of priority 0 with commands of 64 bytes (every 2 s, D = 1 s), and three sensors of priority 2 at 20 readings a second.
In 3 of 8 plants the valve got 0, 1 and 3 of 28 commands, while every reading arrived and nothing was shed. It was marked in time, but as `no_route`, and for as long as the sensors sent. Commands of 5 bytes all arrived. f5a17a5 has it too.

**Cause.** A command goes by contention, when both ends are free. It needs 11 ticks of the cycle's 64, and two relays' appointments can leave no such run in common:

```
own    ..............########..########............#########.##########
theirs ########................########..##################............
```

`Calendar::opening` then takes the sender's next free run, so each try falls at the same one or two places, where the receiver is in an appointment.
A command takes its own node's appointments only when it is nearly out of time, and after 8 failures it is sent back long before that. The link then counts as broken and the way is withdrawn. The gate sees no late message, so it sheds nothing.

**A wrong guess.** The stuck state seemed to be "no run is free at both ends". That cures only half of the seeds. On the rest, `theirs` is unknown or dates from before the load: only an acknowledgement renews it, and none comes.
What the seeds share is that the sender's calendar has room for only one or two tries. Taking appointments was not enough either. After about four failures the link looks faded, and each command gets one try before it is sent back.

**Fix.** `Descent::is_shut_out`: at a relay, the only way has failed three times running, that neighbour has sent messages within 100 ms, and `Calendar::room_for` finds room for at most two tries in a cycle.
A command that is not lesser then takes its node's appointments. It also stays, if the node before had no other way. Gateways are as they were.

The valve's promised share from 40 to 140 s, simulated on seeds 1 to 60:

| a command takes appointments | stays | mean | seeds under 0.9 | under 0.2 |
|---|---|---|---|---|
| only when short of time, as before | no | 0.438 | 38 | 30 |
| with no run in common, after 1, 2 or 4 failures | no | 0.71 to 0.72 | 20 to 22 | 15 |
| after any 2 failures, if either end has appointments | no | 0.955 | 6 | 0 |
| after any 4 | no | 0.866 | 15 | 4 |
| with room for one try at most, after 3 | yes | 0.857 | 13 | 7 |
| if a try can move by less than its length, after 3 | yes | 0.971 | 3 | 1 |
| with room for two at most, after 2 | yes | 0.991 | 1 | 0 |
| **the same, after 3** | yes | 0.994 | 1 | 0 |
| the same, after 4 | yes | 0.936 | 7 | 1 |

The rule was chosen on this plant, before any other test was run. The conditions on other ways were added last, to keep it narrow.
On seeds 1 to 200 the mean rose from 0.485 to 0.995. Seeds under 0.9 fell from 120 to 2, and those under 0.2 from 92 to none. The sensors' mean was 0.993 before and 0.996 after.

**Live, it is not cured.** The tester's script ran 12 plants with the rule, on a loaded machine. The valve got 28 of 28 commands in eight, and 26, 25, 11 and 2 in the others. Before, it got 5 or fewer in 4 of 8.
The plant with 2 was marked `missing` and `weak_link`, not `no_route`, and every reading arrived. It was not traced.

**Cost.** On seed 1 of Marrowind's `alarm`, the promised share went from 0.9921 to 0.9905, that of priority 0 from 0.9994 to 0.9951, and the loops held from 37 to 36 of 40. One run can't tell that from a new draw, and other fixes lay between the two builds.
Swarm seeds 41 to 240 failed three times, all as `not_readmitted`: 72, and 213 and 216, which fail without the rule too.

**Left in simulation.** Seeds 24 and 83 give the valve 0.82 and 0.74. In 24, a command that has waived the appointments is still held for hundreds of ms without a try.
Probably the neighbour's only free run begins while the sender's radio is taken by an appointment, which a waiver does not call off. That was not traced further.

**Tests.** `LongCommands` in `tests/cases/test_long_commands.py` simulates the plant on 20 seeds, and fails without the fix. Its `test_known_issue*` pins seed 24.
`CommandRelay.GivesUpItsAppointmentsForACommandThatTheyShutOut` and `Calendars.CountTheFramesThatACycleHasRoomForAtBothEnds` test the rule.
