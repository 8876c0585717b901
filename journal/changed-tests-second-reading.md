# A second reading of the tests that changed after 779c9f2a

A model that had written none of the changes read each removed or changed line in `tests`, `tools/check`, and the swarm, the report and the air in `src`. It also compared the names of all tests.
It left the [gates on seeds](seed-gates.md) to another reader, and with them `tests/{cases,figures,failover}`. `tools/audit.py` and the air are unchanged. Nobody has read its own changes a second time.

## Looser, and restored

| Test | What was loose | Now |
|---|---|---|
| `ReleasedMessages` | Once `wire_version` had been raised, it compared nothing until the next release | Its file has the present wire, and a version that differs from the file's fails |
| `tools/check`, a Modbus value that is withheld | The server's word for a fault or an old value was enough, so one that showed nothing would have passed. It also raised a false alarm for a deadline that was loosened later | A fault needs a range in the lists, and a value is not old if the server has just shown a recent one |
| `CrossedTakeovers.TheLaterLosesNoCommandAsTheSplitHeals` | Its successor looked only at the last command | It is back, among `GrantedUnheard.*` |
| `test_python.py` | It took a valve's last good receipt for its last | It leaves out only fail-safe actions |

## As strict

| Gone or changed | What stands for it |
|---|---|
| The tests of clients and gateways of 0.3.0 | Those are refused now. `OtherWireVersion.*` and `test_running_release.py` show that at both ends, and for `apply` |
| The tests of writing `.unsent` files | `SilentController.*` and `test_history.py`. An old file's rows are still stored, and never in a drill: `Notes.ThatAnEarlierRelease*`, `test_install.py` |
| The known issue of a valve that seems out of reach in a restart | `reachable` is still false then. `PlannedRestart.*` shows that the controller tells of the restart, and `BlockWrite.WaitsFor*` that the Modbus server waits, and how long. No test joins the two |
| `CleanRecord.*` | `PathProofs.*`, where the proof has moved |
| `SlowValveBehindAWeakLink.*`, and the slow valve that loses every command | `SlowValve.*` and `SlowValveBehindAWeakHop.*` |
| `Charge.*` and `Bids.*` | `Votes.*`, `Owners.*`, and a random test that no term is granted twice |
| The overload of `test_regression.py` | The mesh now carries it, so a faster run is the overload. The old run keeps its other assertions |
| The report's binomial tail | The same function, from Boost.Math |

## Weaker, because the behaviour has changed

| Test | What is no longer shown |
|---|---|
| Every test of the default watchdog, and `tools/check` | That it fires within 3 periods + D. It takes a second more |
| `test_instruments.py` | That a batch's readings are `good` in history, which now calls a reading `degraded` if its flow was not admitted. A stricter assertion was tried, and all of them were `degraded`, probably since the batch ends within its flow's trial. `StoredQuality.*` tests the rule |
| `PathProofs.*` | That one miss on a new path ends a sensor's proof. It takes two |
| `Status.OnlyTheMissesOfAFailoverItself*` | That a sensor's scattered misses in a failover mark nothing. One run of them still marks nothing |
| `Vouching.*`, `Bids.HaveOneWinnerAmongControllersThatShareAMinority` | That a controller with a minority of the gateways can take a valve |
| `test_history.py` | That a controller which is killed while cut off leaves its own marks, and its rows of lost gateways |
| `AStandbyWithNoValve.*`, changed by this reader | That history stays `degraded` through a standby's pause. It asserts the new sequence of states exactly |
| `tools/check`, `history_wrong` | That every row of status was told to a controller. The gateways' marks, and [a standby's answer to a late mark](silent-controllers.md#late-marks), are judged by what the controllers promised then |
