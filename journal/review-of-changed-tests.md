# Review of changed tests

A fault test may change only if it was wrong, and then for one as strict. The reviewer, a model, wrote none of these changes.
It read what was changed or removed in `tests`, `tools/check`, `tools/audit.py` and `src/punctual/swarm` from f5a17a5 to bf9a33b, and the older changes that were known to be looser.

| change | verdict | done |
|---|---|---|
| `tools/audit.py` | Same rules. Only the reading of a plant's files changed | |
| swarm: `unreplicated` where two disks are lost or rows are trimmed | Stricter: the rule was skipped, and now each row is judged. Only new trials trim | |
| swarm: one more outage's charge if a controller stops without its gateways | Looser, and forced by [the escrow](budgets-by-majority.md). Wider than its cause, which the record can't show. It can excuse a late return, never `window` | kept, see below |
| swarm: what a primary takes over from its standby | Stricter where it was believed, looser after a split. A miss of both controllers is counted twice | narrowed, see below |
| swarm: `budget_spent` is excused after two lost disks | Looser, and forced by [a fix](bug-absent-standby-trusts-stale-budgets.md), but wider than the manual's limit. Its 2,000 messages count from the last fault, which is generous | only if most disks are lost, with a test |
| swarm: baselines keep heavy flows in their calm runs | Looser for the baselines alone, which shed nothing. Their priority 3 is now judged | |
| swarm, older: no return under lasting loss, nor beside heavy flows of the same priority; a mishap ends a stretch; time for long answers | Right, but for the heavy flows, which is an open issue | |
| swarm, older: four rules are skipped if the controller stops | A gap, and more trials now stop it. The outside check judges `bad_state`, `flicker` and `undecided` across restarts | closed, see below |
| `TheOnlyRelayLoses...` is a rate, and may be promised for a tenth of the fault | Looser. One seed hid [an open bug](bug-K6-attempt-fixed-window.md), now expected to fail. 40 seeds gave 69 to 86 in time. On 4 of 100 the flow also returns for up to 3 s, which `relapsing` allows | floor 60 to 67 |
| `WorseLink`: counted from the first miss, which may come until 88 s | Looser, and right: the promise counts from there, and says nothing of when it comes | |
| `Serving` waits 16 s, not 5 | It was expected to fail, and now binds. The README lists the 15 to 20 s | |
| live tests ignore a stopping controller's own `closed` | As strict: one valve, one state, and only after the signal | |
| `ValveEstimates`, `Wraps`, `Directory`, `History`, `BootCounterFile`, the stores' and lists' tests | As strict or stricter. Their set-up follows the fixes | |
| `needless_doubt` counts a gateway that dropped rows as unfit | Looser, and right: with another away, two can't answer | |
| outside check, older: `pending` after a restart, `unfenced` by tenure, a crash at the end of a repair | Right. The last two also catch more. CI's short run still judges no return and no grant | |
| `LostPasts` has two rounds, not four; a story of a stepped clock was replaced | The rounds are harsher, and four pass too. The old story passes | story put back |
| the figure with eight radios: 0.8 of a baseline | It binds again, but the first release asked for 1.1. Ten seeds gave 0.98 to 1.28, so that aim is missed on four | floor 0.9 |
| the figures' overload is told by the baselines; the chain's contention by a median of five seeds | Right: both show that the load is hard, and the limits on the default router are the same | |
| `CutOff.TheNextReading...` has perfect clocks | Looser, and forced by [a fix](bug-K12a-held-frames.md) for the cuts of 164 s alone | the short cuts drift again |
| `Guard`, `DeafenedSensor`, `Stops` | Stricter, but for a longest wait of 4 ms less, which follows the stamp | |
| three pacing tests (795097d) | They pin no promise, and the first limits fail: the values are 45, 7 and 495 ms | limits at those values |
| a forecast that gets much worse need not mark | **The test was changed to fit [a bug](bug-refuted-forecast-gets-worse.md)** | put back; passes since the fix |
| `AReadingThatWaitsBehindAGap...` | Looser for no reason | asks for the state again |
| `ASuccessorAnswersForTheReadings...` loses reading 235 | Right: a gap is now awaited for 1 s, so nothing would wait behind reading 200 | charge of 55, not 51 |
| young flows' 50 marks; a successor's 13 | Looser, and forced by `overpromised` and `window` ([why](status-core.md)) | |
| `miss_rate_test`, `shedding_test` and `strain_test` deleted | `Pool` asks the same of the ledger. `Neck`, `Gate` and `Shedding` cover priorities, loops and return, by their names. See below for the limits | |

## After bf9a33b

A second reviewer, a model, wrote none of these changes either. It read to 533c04b.

| change | verdict | done |
|---|---|---|
| live tests run three at a time | The same tests and limits, and all still run in `make test` | the manual said that `make ctest` runs them |
| `test_lists`: the air reads a copy of the plant | As strict: the test is of the gateways' lists | |
| `test_lists`: a row left on trial is judged by `apply`'s first change, not by a version | Stricter: the old check could come before `apply` had done anything | |
| `test_failed_disk`: a restart is refused or given up, where it waited | Follows [the fix](bug-restart-on-failed-store-kills-gateway.md). For a while nothing checked the end of a restart that a failure had caught | checked again, by its author |
| `PairedWires`, `Directory`, `Lists`, `HiddenRows`, `test_mqtt`, `test_renamed_gateways`, `DeafSensor`, `Vigils` | Stricter, or only their set-up changed | |
| `Upward` has 55 ms for 50; `ContentionRouting` 8 ms for 15 | Forced by [forwarding by bounds](bug-forwards-without-a-fitting-bound.md). The old values are kept, with their new outcomes | |
| `Ration.IsLargerOnABranch...` offers twice as many commands | Right: the old pace now passes on purpose, which a new test pins. The limit is the same | |
| `AReportRefundsAnAlarmAfterTheAdmission`: 84 left, not 82 | As exact. Two new tests show that real losses before an exit are still charged | |
| expected failures that became plain tests | Each asks at least what it did, `LaggingValve`'s on a whole node. That of a backup of 520 starts gained new disks | the case without them is put back |
| expected failures that moved: a distant controller, an alarm in a stall, five outages, two in `test_lesser_flows` | Each shows what its fix left. The first three have plain tests of what was fixed | |

### The swarm's four wider excuses

| excuse | now |
|---|---|
| four rules were skipped if the controller stopped | `bad_state` and `flicker` are checked in each life of both controllers, `undecided` 60 s after the last fault, and `bad_record` for sensors |
| a miss of both controllers counted twice | Each outage counts once, for whichever lost more in it |
| after the loss of most disks, 2,000 messages counted from any last fault | They count from the last fault of a gateway, a controller or the wires. The loss goes on record only once all gateways are heard |
| a controller that stops without its gateways may cost one more outage | Kept. [The manual](../docs/promises.md#across-restarts-takeovers-and-splits) states that charge. Whether the flow was about to return is known only inside the controller, which a checker must not ask |

With these, 1,000 trials on three commits broke none of the new rules on states. Nine had a late return, eight of them by rules that did not change.
The ninth, seed 5210 at 779a1bb, the old sum would have excused: two controllers that started together had each charged a slow sensor for the other's escrow, and never refunded it.
That seed passes since [the refund beside a standby](bug-clean-restarts-spend-sensor-budget.md). A sensor that restarts before its first report may still show it.

### Older changes

- The deleted shedding tests, against `Neck`: priority 0 is never shed, a loop goes as a whole, and nothing is shed where there is room, as before. All flows are back in 17 s, where 31 s were allowed. The rest pinned the inner workings of a design that is gone.
- Still weaker than at first, and stated as such: the chain's load of 467 a second is judged by a median of five seeds, and eight radios must reach 0.9 of a baseline, not 1.1.
- `failover.herd` and the swarm's 40 seeds are not looser, but a new draw can fail them, as [the manual](../docs/testing.md) says. The outside check's short run still judges no return and no grant.

Neither reviewer found a checker that excuses a bug that is fixed.

## Known issues without a test

These need a large site or some hundred seeds, and their journal files say how to show them: an alarm after a gateway's return, one crash in 200 of a loaded relay, a valve in one lower alarm of 300, a loop lost after `plan --fix`, and most kinds of late return in the swarm.

## After bdff539

Another model that wrote none of it checked these.

- **Seed 2 of `failover.crash-in-alarm` is expected to be late.** By its record it is [the listed bug](bug-herd-way-out-unknown.md): the cell is in loops for seconds. Only its rule of 95% is excused.
  On seeds 1 to 300, 1.94% of flows are late, against 1.62% at 2101d58, and 7 seeds have four or more late, against 9. The difference is 0.32 points with a standard error of 0.40, so a rise of a point is not ruled out.
- `Commands.WithAMinutesDeadline*` passed with two planted faults, before its change and after. It now also asks for the valve's reason, and fails with both.

## To d78cf35

A fourth model, which wrote none of it, read every change to `tests`, `tools` and `src/punctual/swarm` since 533c04b.

| change | verdict | done |
|---|---|---|
| `failover.crash-in-alarm` judges seed 2 apart (1290945) | Looser than its cause. The seed had only to miss the 95%, so all 22 of its flows could have stayed out for good | at most the 8 that are late today, and each back within 20 s. It fails with 7 |
| `Commands.WithAMinutesDeadline*` holds its command up for 3 s, not 11 (4455be1, b0d6197) | Right: a controller now gives a command 4 s at most, which has its own test. Stricter for the valve's reason and the next command. It fails if the gateway shortens the life again | |
| `test_a_relay_does_not_carry_a_load_that_loses_a_loop` has three seeds and a milder alarm (345f2cf) | As strict. It judges each seed that loses the loop, and needs one. Without the fix a relay "carries" 484 messages a second, where 161 lose the loop | |
| `Bench::add` keeps a given instance (f4134d0) | Stricter: with it the newcomer can have the lowest | |
| `admitted_beside` takes a priority (35953fc) | The same three cases, and one more | |
| the outside check gives a command to a tenure by the order of its diary's lines, not by their dates (d78cf35) | As strict. Each life has one file, there is no tolerance, and a command that is written before the gain still breaks `unfenced`, with a test | |
| 836d541, d27a41c and the rest | They add tests or change none | |

### Tests that nobody had seen fail

Each fix was taken out by itself, and its test run. All of these tests pass with their fixes.

| fix | what fails without it |
|---|---|
| 511941a | `Observers.AFlowThatReturnsIsNotAdmittedOnItsKeepersWordFromBefore` |
| 8312f43, the order | both of `FormerDeadlines.AreTheLatest*` |
| 8312f43, removed flows | `FormerDeadlines.OutlastAFlowsRemoval` |
| 2aae2f0 | `Loop.EndsThoughEveryTickBeginsALastDutyThatCannotBeDone` |
| f09f872 | `Writes.ThatGoOnKeepADeadValveOpenSoThatItIsMarked` |
| 4480584 | `HiddenRows.NorALimitForTheWordsOfItsHeading` |
| 1874316 | `Provisioning.MakesAClientWhoseFirstMakingFailed` |
| 4455be1, a proposal | `CommandedValve.KeepsItsDeviceAndDirection` |
| 4455be1, a command's life | `CommandedValve.GivesACommandNoMoreLifeThanTheAirCanExpress`, and for the gateway's half `Commands.WithAMinutesDeadlineAreNotRepeated*` |
| 4455be1, a slow valve | `Valve.ThatIsSeldomMovedIsBackWithinAMinuteOfALostCommand` |
| 4455be1 and f4134d0, two standbys | `Budgets.APrimaryThatIsRestartedAtOnceMakesNoTwoStandbysTakeTheValve` |
| d27a41c | `test_a_relay_does_not_carry_a_load_that_loses_a_loop` |
| 6796c71, a first reading that arrives | `RestartingSensor.IsNotTakenToBeInAlarm` |
| 6796c71, one that is lost | **Nothing did.** `RestartingSensor.NorIfItsFirstReadingsAreLost` is new, and leaves 12 of the budget where it asks for 80. A first try that lost all ten passed, probably because such a sensor is not readmitted, and so is not charged |
| 35953fc | `Ration.LeavesModestCommandsWholeBesideAPromiseThatIsOnlyHeldUp` |
| 345f2cf | `Relisted.CountsAgainSoThatTheLossOfItsDiskIsNoticed` |

## The bound on seed 2 (eb43aab)

A fifth model, which did not write it, checked this change. **It is stricter than before, and looser in nothing.**
Every earlier condition still binds: the other four seeds keep the 95%, nothing misses in replication, no rule of the ledger breaks, and seed 2 must miss the 95%. It adds two: at most 8 late flows, and each admitted again by 20 s.
A run in which seed 2's gateway had no flows used to pass unjudged, and now fails. Run as `2=8` it passes, with 8 of 22 late, and as `2=7` it fails.

"Back within 20 s" means admitted at some moment of that time, not from then on. That condition was read, and not seen to fail. The test is still looser than before 1290945, when all five seeds had to keep the 95% together.

## The pinned swarm seed, 532 to 547

Checked by the lead, a model, who did not write the fix of stale causes. The test is an expected failure that needs any seed with a late return. That fix draws 532 anew, and it passes; 547 failed before the fix and fails after it, as `not_readmitted` alone. No passing test changed.

## `Load.KnownIssue*`, replaced in 4f6ed05

Checked by the tester of that fix, a model. It is not as strict on the old claim: it asked for the true load beyond a repeater, and now asks for the known load and the most that may be added. It is stricter in the rest. The README has the remainder as a limit.

## Four seeds of expected failures, in b5be7de

Read by the lead, a model, who did not write that change. Each test needs some seed that shows its bug, and the change drew the old one anew. Only the seeds differ; the limits and the checks of the set-up are the same.

## The history fixes (330dc6c, c6f6a9a)

Checked by their tester, a model, who wrote neither change.

| change | verdict | done |
|---|---|---|
| `fail_once_it_is_checked` (330dc6c) | As strict in its assertions. But it gave up the case where the check finds no store, and the new program can't make one | |
| `Standing.ARestoreCausesNoLossAndALater*` (c6f6a9a) | Weaker. It gave up "with one gateway dead, another's ordinary stop and start leaves history whole", which is [that fix's recorded cost](bug-absent-witness-confirms-a-rollback.md) | `RebootBesideADeadGateway.IsWarnedOf*` has that case: history warns while the dead gateway is away, and is whole, with no loss on record, once it is back |

## Two tests of standing, in 1874d22

Read by the lead, a model, who did not write that change. `ARestoreCausesNoLossAndALaterPlannedRestartNoDoubt` makes the same restart through a helper, and `APeerThatWasAway` has a second case. Their assertions are the same.
