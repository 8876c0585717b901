# A second reading of the tests that changed after 0.4.0

A test may be replaced only by one as strict, and somebody else must check that. The reader here is a model that wrote none of the changes.
It read every change from d508a24b to 47bf5b44 that alters or removes a line of a test, a harness, a checker or docs/promises.md. Changes that only add were not judged.
"As strict" is a verdict from reading. Only the tests that the reader changed were run, and none was tried against a planted fault, unless its row says so.

## Looser, and made strict again

| test or checker | the change | what the reader did |
|---|---|---|
| `tools/check/gateway_rules.py` | It accepted the new warning about commands around any split, for good | **That hid a known issue:** the warning outlasts a healed split. It must now end 10 s after a controller's return. A record of the pilot's seed 7 went from "every promise was kept" to 9 `needless_doubt`, and stays so until the product is mended. `test_doubt_of_commands_that_outlasts_a_split` shows both sides |
| `swarm/history_checker` | The new warning of an overdue report switched off the whole search for missing fail-safe actions | That search runs again in spite of this warning |
| `tests/sparkplug` | Three bounds of one batch on repeats were removed, and none took their place | A new session may bring each row only once. A new test with `--resend 2` demands that older rows stay away |
| `tests/bridge/sparkplug_test.cpp` | `ItIsBornOnly...` checked only for losses, the test of a will from a broker that shuts down was gone, and two new tests let a row come three times | All four allow one repeat, of the last `resend` and a second only |
| `AReplacedControllerThatGoesOnSending...` | Its action got a `since_start`, so no test had this case for a row of 0.4.0 | It has both kinds of row |
| `test_a_client_that_has_seen_a_drill...` | A revert left it asking only for readings and commands | It asks as in 0.4.0 again |
| `RealStores` (new since 0.4.0) | Seed 8 took the place of seed 4, with no reason given | Both run. Seed 4 passes |

## Weaker, and left so

| what | the change | verdict |
|---|---|---|
| Sparkplug's promise of repeats | A host's stop or a broker's outage repeats 45 s, not one batch. A new session with no will before it may repeat all since the bridge connected, or since earlier connections of under an hour | A weaker promise, chosen because the old one lost rows. The last case has no bound in time |
| `swarm/history_checker` | It calls the warning of an overdue report needless only within 1 s of a receipt | That is looser than the right behaviour: it should also fail one about a range that ended before the silence. One story tests that case |
| `tools/check/gateway_rules.py` | Any split excuses the warning until 10 s after its end, whichever side the controllers are on | Somewhat loose, but bounded now |
| `StarvedValves.OneThatCouldNotBeReached...` (new since 0.4.0) | Over 0.9 on one seed became a gate for 8 wrong seeds in 100, with a floor of 0. Every seed must deliver 2% from 34 s on | The usual form for a result that depends on the seed, and it still demands the trial. The wrong seeds are the known issue of marked valves without room. That issue's own test has a floor of 0 too, so it can't see a worsening |

## As strict, or stricter

| test or document | the change | verdict |
|---|---|---|
| `OnlyACommandWhoseBoundFitsMayPreempt...` | A command that no bound fits now arrives if the appointments are idle | The behaviour changed on purpose. All four cases are exact, and it must still not pre-empt needed ones |
| `PausedController` | History ends on the state of the controller in charge, not the returned primary's | Still one exact state. The old one demanded a bug |
| `AStandbyWritesTheMarksOfItsDeadPrimary...` | Two `admitted` rows, not one | Still exact. The second row is a stated cost |
| `FailSafes.OfAValveThatRestarts...` | The valve is obstructed for 3 s, since it no longer trips by itself | The same two actions and their order are demanded |
| `AreNotedOnTheFlashOnlyAfterTheValveHasMoved` | Replaced by tests of the opposite order | The old order lost actions in silence. A further test forbids a warning of an averted action |
| `LeavesOutAValueThatIsTooLong...` | It also demands the digest | Stricter |
| `test_seeds.py` | Two known issues on pinned seeds became stories, and no kind of failure is excused | Stricter. The two seeds are no longer played |
| Three `KnownIssue` stories, of splits and scans | Plain assertions of their right values | Stricter |
| `GivesRowsOfTheAskedTime...`, `RecentPagesShareTheirSyncs`, `FormerDeadlines`, `MessageLists`, `test_instruments.py` | No slack in the order; 800 kB a sync over a longer run; more deadlines; one more field; one more step | Stricter |
| `Takeover` in `budgets_test.cpp` | The standby is handed what the primary missed, since opening a sensor now brings the misses | The same assertions, and the premise is now checked |
| `Rights.AReaderReadsAndChangesNothing` | Its refused checkpoint is a valve's, since observers now save those of sensors | A new test shows that these reach no disk and no controller |
| `WarnsEachQueryForTheRowsThatAControllerDropped` | It counts `dropped` rows, not a text | The same cases |
| Live tests of revocation and silence | `is_turned_away` and `is_silent` in place of "no readings" | Stricter: a crash no longer passes |
| `live_plant.py` | It no longer deletes the valves' notes | Stricter |
| The two live tests of drills | The drill has its own client, and in one also its own air and devices | They follow the new separation, with the same assertions |
| `test_install.py` | It sorts 0.4.0's exports by time, and compares their quality too | Earlier releases are judged as before |
| `test_the_server_stops_though_callers_keep_coming`, `OldPackedRows`, `Lending` (all new since 0.4.0) | Another load; another rate; a further argument | The same demands |
| `swarm/lost_stores.cpp`, `trial.cpp`, `hunt.cpp` | Failing reads count as a gateway's trouble | Only seeds from 3,000,000 have them |
| docs/promises.md | A fast flow may end its first trials sooner. The limit on forgotten actions is narrower | The first says what 0.4.0 already did. The second is a stronger promise |
| Other tests and harnesses | Renamed types, new parameters, `.value()` | No assertion changed |
