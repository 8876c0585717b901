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

## The gates on seeds, and the last changes

Another model, which wrote none of them, read the gates in `tests/{stories,join,swarm,failover}`, `test_chain.py` and `seed_gates.{hpp,py}`. It also read `note_rules.py`, `last_words_test.cpp` and the waits for the watchdog. It ran no test.

**As strict.**
- The audit and the rules on history, copies and fencing are fatal on every seed that a gate plays. Only `not_readmitted` is taken out, in one story and the swarm, and `stuck` in the swarm.
- The watchdog's waits moved by exactly its further second. `tests/ends` and `tools/check` still bound it on both sides, and no wait in `tests/live` grew. `AStandbyWithNoValve.*` still asserts an exact sequence.
- The failed antenna's limits were set before the lease, and are the same now. It has gained a fatal rule: no promised miss between 2 and 5 s.
- The floors in `cold_start`, `planned_mesh`, `changing_links` and `changing_plans` were lowered after the product had changed, and each keeps its old limit as a gate's threshold. Their commits cite runs of 779c9f2a, which were not recounted.
- `herd`'s limits come from 779c9f2a alone. Its logs were recounted: 36 of 144 seeds wrong, 14 flows at worst, and a mean of 0.68 on the right seeds. Later code had 12 of 48, 14 and 0.61. The floor of 75% and the rule on replication stay.

**Looser.** The first four border on safety. `Parcels` and `answers_a_mark` have since been restored as the table says.
The failed antenna's floor of 8 s was tried and left out: 779c9f2a breaks it on 13 seeds of 300, and the present code on one of 30, with 8.03 s. On 8 of those 30 the late miss still shows.

| Test | What passes now | What would restore it |
|---|---|---|
| The failed antenna | A promised command lost 8 to 12 s after the fault, on a few seeds. The mean of 7.7 s dates from before the lease, so the late miss could return on every seed | A floor of 8 s. The last 40 seeds had at most 7.4 s, but an earlier build had 9 s |
| The swarm | `stuck`, a flow that never carries anything again, which was fatal. A trial counts once, however many flows it leaves out | `stuck` as fatal, which 779c9f2a fails on some draws |
| `Parcels.ACrowdsReports…` | Five doubled parcels if two are lost, where three was the limit | A limit of three above the distinct ones |
| `answers_a_mark` | An untold `admitted` behind a mark, on the word of any controller that was admitted 10 ms later. That may be a paused one, or the mark's own writer | Only the word of one that was not paused |
| `herd` | **It is not as strict as the released test.** 95% on seeds 1 to 5 is gone. Later code has at most 94.3% there, and 779c9f2a fails it on about half of all draws. The gate catches a doubling of wrong seeds 42% of the time | Nothing that holds on every draw |
| `WireTime.SurvivesEach…` | Returns of up to 320 ms on 59 seeds of 60, with a mean of 225 ms. The limit was 100 ms | Nothing that holds on every draw |
| `make sanitize` | It checks only floors, even in stories whose gate allows no wrong seed | Nothing is needed, since the ordinary build judges those |

**Limits that bound nothing.** The first gate of `herd` allows 24 wrong seeds of 24, so it does little but notice a fix. The floors of `ShortFade`, `Orphan`, `ABranchThatComesLate`, `ALineOfNewcomers`, `CutOff`'s time and the survey's delivery
admit every possible result, so only their rates and means can fail.
