# Review of the fault tests that changed after 0.2.0

A fault test may change its limit, timing, workload or seed only for one that is as strict. Each change to `tests/{cases,stories,failover,swarm,live,outside,planner}`,
`tools/check` and the swarm was read against bb34710 by a model that had written none of the fixes. So were the tests of departures and power cuts in `tests/gateway`, and the changed assertions on budgets in `tests/controller`.
`tools/audit.py` and `time_to_mark.py` are unchanged.

## Tightened

| Test | What was loose | Now |
|---|---|---|
| `test_sizing.py`, the crowded plant | It no longer showed that radios alone are ever the fix, and allowed any number of devices | At most one device. A new plant of 35 sensors has the old assertions: enough, more radios, nothing added |
| `tools/check`, `needless_doubt` | Unchanged, so it still allowed a lasting warning after two plain crashes | Only after two lost disks within one repair. A doctored record shows it, and so does the kept record of 0.2.0, which `test_drawn.py` now expects to break that rule alone |
| The swarm's `unsealed` | The run's first frame chose the rule, so a mesh that lost every seal got the weaker one | The router chooses it |

## As strict

| Test | Why |
|---|---|
| `tools/check`, `wrong_cause` and `undecided` | A repeated `admitted` is no mark, and the cause is still judged 2 s after the real one. The deadline moves only to the end of a pause that covers it |
| `FarFlows.AreMarkedWithinTwoSecondsWhenARelayHardlyHears` | One seed became 20, each of which must be marked in time. At 1 Hz two may return in a lull, where the one seed could not. If one future in ten returned, this would fail 32% of the time, and the old one 10% |
| `failover.crash-in-alarm` | Seed 2 has lost its allowance |
| New seeds in `test_known_seeds.py` and `test_long_commands.py` | They are expected failures with the same assertions. A seed only has to show the bug |
| Budgets' exact figures | They fell by assumed misses that are now given back. `Absence.*` allows 4 more than the real misses, where it allowed 2 more than another controller's count; the real misses are the better measure |
| Known issues that are plain tests, or are renamed as limits | The assertions are the same or stricter |
| `test_lists.py`, `test_renamed_gateways.py` | They pass `--recover` where `provision` now refuses to work blind, and assert the same |

## Weaker, because the promise is

| Test | What is no longer shown |
|---|---|
| Two tests of rollbacks in `tests/gateway` keep the controller's marks, and two of new machines use folders from after the founding | Each was the twin, byte for byte, of a needless warning that is fixed. The cases without a witness are tests of limits |
| `test_access.py`, the list from an editor | One blank disk beside a gateway that is off now serves nobody. The test plays those two faults in turn |
| `Observers`, the two tests of repeaters | They check the reason's words, and no longer the `blame` field. The old pair demanded opposite blames for the same evidence. So `blame` may still name a sound repeater, or the device behind a dead one |

## Looser, and left so

`failover.herd` has gained an allowance of three late flows for seed 2, as `crash-in-alarm` lost one of eight. Longer reports drew the old mesh's luck anew, and the
open bug (bugs/herd-way-out-unknown.md) moved. The five seeds together reach 93.8%, against an aim of 95%. Only a fix of that bug would tighten it.

## The swarm's own changes

`history_gap` has a new excuse, a loss that nobody witnessed, and no return is owed when most gateways leave or join the lists in haste (warning-oracle.md).
The first could apply to old trials too, but only where a disk goes back in place. A second model read both, and they were narrowed: no row is excused that a running gateway has, and no budget unless most of one list lacks checkpoints.

## Later edits

Another model, which had written none of them, read these.

| Edit | Verdict |
|---|---|
| `test_air_layout.py`, 87efc8b and 887bd3e | As strict. It demands the exit status of 1 that the changelog states, and two lines that the old test did not read. The second commit only moves them to standard output, where `apply` prints them. The later steps are unchanged |
| `test_known_seeds.py`, dae9434 and 11ce0cc | As strict. The first class keeps its seeds, rule and assertions, and each new one is an error if any other rule breaks. But `SwarmTrialThatSpendsABudget` accepted any `not_readmitted`, so it could go on failing for the mesh's sake. And each class stops at its first failing seed |
| The swarm's `shared_window`, 5ed1fd6 | Right, but not stricter everywhere. Commands that a restarted primary really sent now age the window, which passes two seeds that failed; the promise counts them too. Commands that were turned down age it for neither controller, which is stricter |
| The swarm's `owed_budget`, 977efc0 | Stricter for a calm sensor with an alarm rate, which is no longer allowed an outage at that rate. It allows the readings of 250 ms beyond each end of a promise, which for a sensor that is always fast can be a few more than before |

## From 11ce0cc to 58916e1

A third model, which had written none of them, read every edit to an existing test, checker or figure. The radio has gained one counter and is no kinder. The old mesh and the baselines keep their own copy of the frame's code.

| Edit | Verdict |
|---|---|
| `tools/check`, `history_wrong`, 1fd6aa4 | As strict. History must have the order in which the valve took its commands, and `unfenced` holds that order to the order of issue. A row that comes twice still fails |
| `shared_window` on seeds 900538 and 901977 | Both were false alarms at 11ce0cc. Between the first miss and the last, the records have 2,369 and 2,585 commands of the primary alone, of which at most 285 and 82 were turned down. The old checker skipped 202 and 756 that the valve was handed |
| `has_budget_left`, 82b696a | Looser, rightly. It adds only readings that a controller was really promised and missed, each once, and the controllers share one budget |
| `Disk::damage` | No kinder to the product. The entry is still lost, until a disk from before the damage is put back |
| `Status.AControllerThatHasNoRecordCannotWipeOutAnothers` | Its last assertion stands, but its second controller now learns the record. So it no longer plays the case in its name |
| `GasDetector.KnownIssue*` as `Upgrade.Limit*` | It had lost its limit of one charged miss. The sensor now restarts too, and two are charged, which is what the checkpoint allows for. It has that limit now |
| `NetworkTime.NeighboursAgreeOverThirtyHops*` | The same 200 us. The other tests of that file now have a smaller guard, so are stricter |
| `SlotTiming`, `CheckPlan.FindsTooLittleRoom`, `AckNews`, `Rank`, `AMember.IgnoreAPlan*`, `RoutineReports` as `Proofs` | They follow a changed slot, code or rule, and are as exact |
| `AMember.ReportALinkOnceItHasBeenBrokenForOverASecond` | Replaced. The wait moved to `join/lost_links`, which has no unit test |
| `Scheduler.ExtendingOnlyAdds*` as `APatchFitsNewcomersIn*` | **Looser.** Only appointments must stay, where windows, routes and links had to. The old assertions were put back for one run, and failed 1,679 times on the 40 seeds: a patch for newcomers now changes other nodes' slots. The three tests of patches pass on 300 seeds |
| `check_plan` | Looser: a valve behind a relay with full routes may have none. That used to end the gateway |
| The report's line "Air" | **More flattering.** In the simulator it shows `upkeep_share`, which leaves receipts out, where it showed `control_airtime_share`. It does add proofs that ride with readings, but not the news in their acknowledgements. The two can't be compared. The JSON has both |

The planned mesh's new cases ask less than the same cases do of the default: the median or lower quartile of the seeds, with every seed as an expected failure. Those of `test_planned_overload.py`
that take a median don't look at broken promises, and an expected failure there or in `test_planned_lesser_flows.py` would hide one.

### Seed 900538 now breaks `window` (open)

Its class of expected failures was deleted when the seed passed. Later changes drew the trial anew, and the primary's record has 21 promised misses in 1,998 commands, where 20 are allowed.
In a split of 3 s both controllers commanded the valve. With the standby's commands the same misses span 2,042, so `shared_window` holds, and no miss was forgotten early by the flow's whole count.
But an audit of the primary's own record fails. Which rule credits the overlap was not traced: two stories with a split of 70 s, one with a restart of both controllers, did not show it.
`SwarmTrialWithTwoControllers` is an expected failure again, for that rule. Seeds 901977, 103030 and 348049 pass.

## After 726987eb

A model that had written none of the fixes read every edit to `tests`, `tools`, the swarm, the simulator and the radio. It ran only the tests that it changed.
The radio is no kinder, and `tools/audit.py` is unchanged. Two checkers are stricter: the swarm keeps a restarted controller as a witness, and `history_status` excuses 100 ms less.
Expected failures that became plain tests with the same steps are not listed. [Checked limits](checked-limits.md) has the verdicts on arguments.

### Tightened

| Test | What was loose | Now |
|---|---|---|
| `Probes.*` | The rewrite lost the limit that 240 ms is no stall, and bounded the backlog only by its own first 5 s | Both have fixed limits |
| `ReservedCount.SharesNoValue*` | A deputy may now take counts that its disk lacks, and nothing showed that the next start skips them | `DeputysCounts.*` does, if a peer has heard the deputy |
| Expected failures of a skipped version, an unmet store, equal readings, the ration and a blackout | Each went with a fix that left one case open. So did the README's line | That case has an expected failure and a line |
| `Handover.DoesNotSpeakFor*` | It demanded a warning though no row was lost | An expected failure |

### The old test was wrong

| Test | Why, and what replaces it |
|---|---|
| `Status.ASensorThatIsALittleOverItsRate*` | It kept a sensor admitted through 21 s over its rate. The excess now lasts 1.7 s, and the last assertion is the same |
| `TheCalmThatEndsTheWait*` and `KnownIssueTheTrialAfterASecondSilence*` | They played a frozen sensor for a failed path. They now lose readings, with the same limits |
| Three deleted tests in `marks_test.cpp` | They demanded a return without the budget for an outage, which overdrew `window` in a stall. The fourth now waits for the return before it stalls |
| `LostFence.*NeedsNoMajority` and `Vouching.*HearsAMajority` | A restored flash looks intact, and a takeover needs no majority. The new ones refuse more, and show that a new term is obeyed |
| `KnownIssueASlowValveStaysAdmitted*` | It slowed only the way back. Both ways have tests now |
| `KnownIssueALossStays*AsACopy` | It asked for no loss at all, which would hide real ones |
| `KnownIssueLetSeveralMergedTagsFitOneFrame` | True frames with mixed keys need several. The new tests hold a forger to the manual's odds |
| `ASensorIsHeardWithItsFormerDeadline*` and `ACommandWhoseIssuerLeftNoRow*` | Each asserted a bug: a silenced sensor, and a missing row |
| `test_known_issue_a_restart_is_given_up_*` | A close that hangs can't be undone. The new test demands an answer, service meanwhile, and the restart afterwards |
| `test_a_backup_links_to_a_newer_gateway_*` | Either gateway may dial first. The assertion on who did has moved to a test in which only one can |

`StagesAndFaults` keeps every old case with its assertions. Its new exemptions reach only new cases.

### Looser, and left so

| Test | What is no longer shown |
|---|---|
| `test_random_renewals.py` | The last two repeats wait 60 s, and not 5. A gateway that was off must refuse retired certificates in the end, and not at once, unless it was back when a renewal of the authority succeeded. No reading may come with them meanwhile, but no command is tried. The test also plays more |
| `ChangingUnlikeChannels.KnownIssue*` | Its one seed stopped showing the bug, so it tries 3 to 12. Seed 1 has its floor of 18 marks again. The others have it only as a mean, and one gave 19 |
| `AfterARehearsal.TheOriginalTakes*` | It checks only keys. A rehearsal's revocations and numbers reach the original again, as in 0.3.0, since to ignore them let a revoked client in |
| `KnownIssueATakeoverBehindAPartition*` and `SteppedClocks.KnownIssue*` | Each is replaced by tests of the two ends apart. Each case has since got a whole story, which fails without its fix: `Splits.AValveThatHasLostItsFence*` and `SteppedClocks.KeepTheMiss*` |

### New tests that show little

| Test | Why |
|---|---|
| `LyingRelay.KnownIssue*` and `KnownIssueEachSidePlans*` | Each floor is the worst possible result. `GivesNoCommandMoreThanAStep` bounds the first |
| `KnownIssueAValueSeemsYounger*`, `KnownIssueThatWasTheRealPlant*` and `KnownIssueADrillCounts*` | A plain test demands the opposite answer to like input, so no fix can turn these without editing them. The first steps no clock |
| `test_running_release.py` and `AfterARehearsal.*` | They skip themselves without the source's history, or without times of birth |

## From 2ef18bfb to 726987eb, and from 668af9d5 to 6e4052f7

A model that had written none of the code read every line that these commits removed or changed in an existing test. They leave `tools/check`, the swarm, the report and the radio as they were.

| Edit | Verdict |
|---|---|
| `SwarmTrials.test_known_issue_it_breaks_no_rule`, e561e183 | **Looser, and now restored.** To let seed 1000033 pass, its floor accepted a `not_readmitted` with no cause, which any fault could give. The old floor holds at a1655c5e: two seeds of seven fail, both with `path_too_slow` |
| `ChangingChannels.ASecondChangeFollowsTheFirst`, d43f2aff | **Looser, until 419a95c7 restored it.** A regression became a listed expected failure that allowed three marked flows. It has its first assertions again. That fix only drew the run anew, as [its entry](bugs/second-change-of-channels-marks-flows.md) admits |
| `ChangingUnlikeChannels.KnownIssue*` | Stricter. Seed 1 has a floor of its own, and the seeds and other limits are the same |
| `GivenUpSensor.GoesOnSending*` | As strict. Its helper moved to the fixture, with the same ten readings |
| `Sinks.DoNotTakeABundle*`, `StoresSeen.AreHandedBack*`, `test_slower_valve.py` | As strict. The same values are spelled differently for the compiler or the type checker |
| `test_held_back.py`, `test_retired_authority.py` | Stricter. Each only gains an assertion |
| `PageTest.tearDown` | As strict. It leaves the page after a test's assertions, so the two tests that read the browser's log still see their own errors |

### Three of the looser tests, again

The model that made these edits wrote this table, and it has had no second reader.

| Test | Now |
|---|---|
| `test_random_renewals.py` | Every repeat waits 5 s again. Commands are tried with retired certificates, also just after a gateway that was off has started. That one may still complete their handshake until it hears a peer |
| `AfterARehearsal.TheOriginalTakes*` | It checks revocations and numbers again. The rehearsal says that it is a drill |
| `ChangingUnlikeChannels.KnownIssue*` | Seed 1 lost its limit of 18 when a fix to fencing gave it 23. That fix is undone, and the test is as it was |

## From 6e4052f7 to f12d90a6

A model that wrote none of the changes read them, and ran nothing. The checkers and the radio are unchanged. These tests are looser, and are not restored:

| test | how |
|---|---|
| `test_a_renewal_on_a_copy*`, `AfterARehearsal.*`, `ADrillCosts*` | They declare the drill. An undeclared rehearsal, which passed, is now a known issue |
| `test_retired_keys`, with all gateways restored | It expects a refusal where it required readings |
| `Handover.*`, `UnmetNewcomer.*` | No removal goes straight from `retiring`, and the newcomer's pair need not deliver |
| `StagesAndFaults` | Delivery is excused in the new stage `released` |
| `AStandbyKeepsTheMarks*`, `Notes.OfAControllerThatIsKilledWhileCutOff*` | Easier set-ups |
| `TheOnlyCommand*` | It sends an opening first, which only `punctual send` does by default |

## From f12d90a6 to 53178ee2

A model that wrote none of the changes read every line that they removed or changed in an existing test, in `tests/support` and in `tools/check`. It ran no test. The swarm, the report and the radio are unchanged.

| looser | how |
|---|---|
| `tools/check`, `not_applied`, dd74ceed | A mesh that never took its new hop key would have passed. 53178ee2 [closed that](outside-check-and-the-hop-key.md). The key is now due by the end of the run, where it was due in 8 to 24 s, which the manual never promised. `old_key` judges nothing if a replacement's `apply` outlasts the device's restart at 5 s, and such a run no longer fails |
| `KeyRenewer` | It gives the switch to every running gateway, so the stories no longer show one gateway passing it to the rest. A live test does: `test_the_gateways_finish_a_switch*` |
| `CopiedState.ThatWasTheRealPlant*` | The old folder is renamed first. A move under 0.3.0, which 1f756eb5 got right, is now a known issue |
| `Splits.KnownIssueARestartedValveObeys*`, `Charge.*`, `RivalTerms.*`, `MessageLists.*`, `ChangingUnlikeChannels.*` | Two fixes were undone with their tests, and both bugs are listed again. These tests are as at 6e4052f7, so the last allows a mean of 18 marks again, and not 9 |

| other edits | verdict |
|---|---|
| `Start.*` of Modbus | Stricter. Ages are exact, and the clocks really step. The old floor of 2,200 flows stays in `LargeStart.KnownIssue*` |
| `CrashInASilence.*`, `SmallBudget.*` | Stricter. Each keeps the old expected failure's case, and demands the right answer |
| The expected failures of a stalled broker, stale links, an undeclared rehearsal, the order of changes and slow new disks | Stricter. Each is now a plain test. The rehearsal's expects a refusal |
| `GivenUpSensor.*` | Stricter by one assertion |
| `Probes.*`, `BrokerLag.*` | As strict. The bound is the same 322 ms, and 9 ms follows the shorter gap between probes |
| `test_the_marks_of_a_controller_that_is_killed_while_cut_off*` | As strict. The kill could come before the row that it asks for. It now follows the later of two events |
| `DifferingStandby.AndAnotherDoNotAnswerEachOther` | As strict. Rows must equal the real admissions, so one restatement still fails it |
| The rest | As strict. Shared code moved, or fixtures gained what the new code reads |

The swarm's seeds are unchanged, but they pass [by another draw](bugs/crash-undercharges-a-slow-sensor.md): three of them failed with parts of one fix, and were not traced.
