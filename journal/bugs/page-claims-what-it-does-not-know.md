# The live page showed old or unknown figures as present ones

**Found by** a tester, a model, at 779c9f2a.

| showed | cause | fix | test |
|---|---|---|---|
| In an alarm, a relay of three valves showed 16 messages a second where the record had 34, and room that it lacked | The page took each valve to be commanded at its `period_ms` | The controller states the rate in its claim | `AValvesLoadFollowsItsCommandsIntoAnAlarm` |
| With all gateways off, a flow had "Missed 0" and its whole budget | Misses are learnt from the next reading's serial | Both are blank until a reading has come | `LeavesMissesAndBudgetBlankUntilReadingsShowWhatAnOutageCost` |
| On a small screen, a page whose server had ended said "Now" | The warning scrolled away | The warning stays in sight, and the clock says "Last heard" | `test_the_warning_of_a_dead_server_stays_in_sight_on_a_small_screen` |
| A paused controller gave the alarm "No gateway answers", beside "Gateways 3 of 3" | The title of `no_gateway` blamed the gateways | The title names the controller, and the reason under it tells a pause from an outage | `TheAlarmOfAPausedControllerNamesItAndNotTheGateways` |

A cause of its own for a pause was considered. Programs and checkers that go by `no_gateway` would have had to change, and the reason already says it.
