# Gates on seeds

**The problem.** Any change to the mesh draws every run anew, and many tests passed only on their pinned seed. At 779c9f2a the stories failed on each of the seeds 2 to 6, and a new draw
failed the swarm's 48 pinned trials nine times in ten. Four right fixes had been undone for that. So the suite selected for changes that disturb nothing.

Every limit here was set from runs of 779c9f2a, but for some in [the last sections](#five-new-seeds-on-the-later-code). A test that no measured seed failed was left as it was.
**The gates are not as strict as the old tests at every size of regression.** [This table](#as-strict-from-where) says from where each is.

## What was chosen

| option | verdict |
|---|---|
| Lower each threshold until no seed fails | Looser for every seed, for the sake of one in 20 |
| Play the old seeds, and more only after a failure | Can never catch more than the old test, since it fails only where that does |
| None of 32, or else at most 4 of 128 | With 3% of seeds wrong it catches 28%, against 46% for none of 20. And one rule can't fit rates from 0.4% to 50% |
| Compare with the parent commit | Doubles the cost, and lets quality sink in small steps |
| Gate every story alike | Would excuse rare failures of assertions on safety, in 270 stories that were never seen to flip |
| **Play more seeds than before, and `more_per_wrong` further ones for each wrong result** | Chosen. It is a sequential test with three numbers, whose chances have a closed form (`tools/design_gate.py`) |

Each gate keeps the old threshold, and adds a floor for each seed. Shares also gate the mean of the right results, four standard errors away. A broken promise or rule on history fails on any seed.
In C++ a gate runs its test again in a new process for each seed, so a story changes by one line, and its other assertions are now checked on at least six seeds.

**No gate can have both fewer false alarms and more catches at every size of regression.** As a regression shrinks to nothing, the chance of catching it becomes the chance of a false alarm.
So each table gives both, and shows where the old test still failed more often. Below that rate, a gate catches more only through its floor, its mean and the test's other assertions.

## Stories and the tests of joining

The quick stories were played on 41 to 47 seeds, and the tests of joining on 53. Those that failed on any were then played on 245 to 300.

| test | wrong of 300 | gate | worst seen, floor |
|---|---|---|---|
| `AnothersAcknowledgement.CostsNoReading…` | 26 | 8 in 100 | 0.996, 0.99 |
| `ShortFade.…AreForged` | 20 | 8 in 100 | 0, none |
| `ChangingLinks.ALineOfNewcomers…` | 20 | 8 in 100 | not back at the end; a second gate limits that to 1 in 100 |
| `PlannedMesh.ABranchThatComesLate…` | 19 | 8 in 100 | 0; a second gate limits shares under 0.5 to 1 in 100 |
| `Restarts.ASensorRestartsFiveTimes…`: silent lives; its return | 22; 10 | 8; 3 in 100 | 2, 3; 133.5 s, 136 s |
| `PlansAfterFaults.UseARelay…`: the way back; the first detour | 12; 1 | 3; 1 in 100 | 4 hops, 4 |
| `CutOff.…FromBehindAWall`, long cuts only: share; held | 6; 2 | 3; 1 in 100 | 0.54, 0.25; none |
| `Disks.TwoGatewaysDie…`, its share only | 3 | 1 in 100 | 0.87, 0.5 |
| `Orphan.Crosses…`, valves only: share; held | 3; 1 | 1 in 100 | 0, none |
| `RejoiningFlow.NewRepeaters…`: held; share | 2 of about 300 | 1 in 100 | 126 s, 130 s; 0.61, 0.4 |
| `KnownIssueSlowValves…`, beyond its old floor of 8 s | 13 | 3 in 100 | 9.8 s, 12 s |
| `KnownIssueDevicesOnPoorLinks…`, `not_readmitted` | 57 | 6 seeds, 3 more each, 34 wrong | 2 flows, 3 |
| `PlannedMeshChanges.ANewPlanInAnAlarm…`: share; marks | 1 of 28 | 3 seeds, 5 more each, 4 wrong; as strict from 18% | 0.96, 0.9; 1 flow, 3 |
| five tests of joining | 1 to 4 | 1 or 3 in 100 | |
| `WireTime.SurvivesEach…`, all returns under 100 ms | 215 of 244 | some of 60, and a mean under 225 ms | 310 ms, 320 ms |

Where the floor is "none", only the swarm's rules bound a seed, and `ShortFade` does not run those. Three known issues did not show on 18, 97 and 146 seeds. They keep their floor on the first seed, and search on if it does not show.

The chance of failing, old / new, by the true share of wrong seeds:

| gate | seeds on average | unchanged | 3% | 5% | 10% | 15% | 20% | 50% |
|---|---|---|---|---|---|---|---|---|
| 1 in 100 | 8 | 1.2 / 0.03% | 3 / 1% | 5 / 9% | 10 / 42% | | 20 / 73% | 50 / 98% |
| 3 in 100 | 12 | 4.2 / 0.08% | | 5 / 0% | 10 / 15% | | 20 / 69% | 50 / 98% |
| 8 in 100 | 13 | 7.5 / 0.03% | | | 10 / 0% | 15 / 9% | 20 / 44% | 50 / 99% |

**Planted loss.** A copy of 779c9f2a dropped a further share of all frames. Ten gates were played on 141 seeds at each level, and the results resampled. The chance that any of the ten fails:

| further loss | none | 1% | 3% | 10% |
|---|---|---|---|---|
| old | 38% | 47% | 69% | 99% |
| new | under 0.5% | 7% | 98% | 100% |

So a loss of 1% added 9 points to the old tests' failures and 7 to the new, which is within the error. One gate alone can be weaker: at 10%, `ABranchThatComesLate` fails 11% of draws in its old form, and 0.5% now.
Two of the gates were also really run on five draws at 3%, and failed nine times of ten. The old forms fail three times in ten.

**A real one.** In their first run on later code, the gates failed "Charge lost readings by the latest time that they can have been sent". It overcharged a restarting sensor on 9 seeds of 100, against none of 300 before. Seed 1 had passed it.

## Small plants

| case | wrong | gate: seeds, more each, most wrong | unchanged | 3% | 5% | 10% | 15% | 20% |
|---|---|---|---|---|---|---|---|---|
| `priority-inversion` | 1 of 159 | 36, 36, 7 | 15 / 2.1% | 46 / 34% | 64 / 75% | 88 / 98% | 96 / 100% | |
| `half-made-change` | 1 of 172 | 36, 36, 7 | 14 / 1.7% | 46 / 34% | 64 / 75% | 88 / 98% | 96 / 100% | |
| `root-blinks` | 4 of 192 | 33, 18, 20 | 34 / 0.8% | 46 / 0% | 64 / 19% | 88 / 93% | 96 / 99% | |
| `time-source-loop` | 4 of 143 | 31, 13, 16 | 41 / 1.1% | | 64 / 4% | 88 / 79% | 96 / 98% | |
| `late-branch` | 7 of 127 | 24, 9, 30 | 62 / 0.9% | | | 88 / 21% | 96 / 86% | 99 / 98% |
| `priority0-overload`, under 0.45 | 3 of 61 | 21, 5, 11 | 32 / 1.0% | | | 57 / 5% | 73 / 39% | 83 / 78% |

These are the counts alone. The old 20 seeds, which passed, are in the rates too. **At 3% of seeds the first two are weaker than before,** though both forms then add 32 points to their false alarms. Matching 46% would cost each 5% of false alarms.
With planted loss, on 29 to 70 seeds a level, and with the floor and the mean:

| further loss | 1% | 3% | 10% |
|---|---|---|---|
| `root-blinks`, old / new | 44 / 0% | 44 / 0% | 89 / 96% |
| `half-made-change` | 58 / 64% | 0 / 0% | 100 / 100% |

| other gate | wrong | was | is | unchanged | as strict from about |
|---|---|---|---|---|---|
| jammed band | 5 of 86 | 4 of 24 | 25, 5, 21 | 3.6 / 0.8% | 17% |
| a loaded relay's crash | 20 of 258 | 6 of 40 | 45, 4, 21 | 6.5 / 0.8% | 19% |
| dead valves | 12 of 177 | 4 of 40 | 42, 7, 45 | 17 / 1.0% | 15% |
| priority 3 on drawn plants | 8 of 110 | 6 of 50 | 53, 5, 37 | 12 / 1.0% | 20% |
| `long-absent-root` | 20 of 42 | 14 of 20 | 30, 0, 22 | 5.7 / 2.1% | 85% |
| the chain's four crashes | 7 of 41 | 0 of 1 | 4, 2, 9 | 18 / 0.8% | 46% |
| `herd`, seeds with three or more flows not back | 36 of 144 | 95% of feasible flows on five good seeds | 24, 0, 12 | over 46 / 0.4% | 70% |

Three old floors were broken by one seed in about 100: 0.8 on the jammed band, 0.3 on the narrow band, and a cost of 0.5 for priority 3. Each is now the threshold of a gate of its own, above a lower floor.
`priority0-overload` keeps its floor of 0.4, though one seed of 61 came within 0.005 of it, and its mean of 0.5, now over 21 seeds. `herd` keeps its floor of 75% on 24 seeds.

**One test was simply false.** Slow flows across ten hops were to be 97% on time with ordinary clocks. Seed 1 is, and 134 of 135 others are not: their mean is 87%. It is now a known issue, gated on the mean of 20 seeds.

Five tests were dropped, since another asserts more of the same runs: the median or quartile of `half-made-change`, `late-branch` and `wifi-after-start`, and second copies of `one-way-trace` and `late-gateway`.

## The swarm

Of 286 runs that nobody had selected, 14 left a flow out. All other failures stay fatal, now on about 130 trials. `--luck` replays a trial's plant and faults with other chance, as a change to the mesh does.

| gate | catches | unchanged |
|---|---|---|
| None of the 48 old trials is late in all of ten runs | A change that always breaks one of them: exactly as often as before | The worst is late in 3 runs of 10 |
| 66 seeds, 9 more each, 35 wrong | 12% of draws at a rate of 8%, 55% at 10%, 89% at 12% and all at 15% | 1.0%, against 90% |
| At most 4 of the 13 hard trials are late, in one of three runs | The old limit. Their causes are no longer limited, since unchanged code also shows `stuck` | about 0.2% |
| The mean share on time of all 55 is at least 0.83 | With 10% more loss the mean was 0.81, and failed. With 3% it was 0.836, and passed | 0.844, with a standard error of 0.004 |

The old test failed 98% of draws at a rate of 8%, and so more often than the new one. But it failed 90% with no regression, so its failure said nothing.
With 3% and 10% more loss, three and four of its 48 trials were late, where a new draw alone makes about three so.
The planted bugs of `tests/swarm/planted` were left: five of nine are caught by the first trial, and the rest within 11 s of a search that may go on for 300 trials.

## What is not reached

- **Some gates catch less than before,** as [the last table](#as-strict-from-where) shows.
- **The whole suite still raises a false alarm on more than a few draws in 100.** The counts of the stories' gates add up to about 3%, but whole draws failed more often, as the checks below show. Those of the small plants and the swarm add up to about 20%, most of it for doubt about their rates.
  At the rates as measured, resampling gave 0.1% or less for each of the first five small plants.
- Stories that flip on under 2% of seeds may not have been found, nor costly ones that flip more often. Perhaps one draw in ten fails such a story.
- Costly tests got few seeds: `late-gateway` 1, `two-islands-merge`, `two-power-dips` and `colliding-cells` 9 to 20, `test_regression.py` 2, and the large sites 0 or 1. None failed, so they are unchanged,
  but that a known issue now searches on. `test_regression.py` holds 0.82 of a priority against a limit of 0.8.
- The pilot's stories, `ChangingChannels`, `loops` and the planner's C++ tests passed 9 to 11 new draws, and all of `change` passed 3. `manage`, `mesh` and `overload` run no simulated plant, and were not measured.
- The wrong seeds are real faults, and none was traced. The worst: a valve that carries nothing 80 s after its parent's death (`Orphan`, seed 44), and readings lost to forged acknowledgements (`ShortFade`, seed 5).

**Wrong guesses.** Most floors on the worst of 20 were expected to flip, and five were seen to. The stories were expected to have five flipping tests, and had 15. The first design minimised false alarms to 0.4% for the small plants too, and caught only 5% at a rate of 3%.

## Checks

Another model, which wrote none of this, read `seed_gates.py`, this entry and about half of the changes to `tests/cases`, but not the C++ side or the stories. It had a floor restored that had been lowered without need, and the mean of all results put back in `priority0-overload`.

All stories and tests of joining were then played on 779c9f2a with new values of `PUNCTUAL_SEED`, five at a time. Each failure was mended from runs of that commit, and the next five were new again.

| draws | passed | what failed |
|---|---|---|
| 10001 to 50001 | 4 | `NewRepeaters…` on its share, which had no gate yet |
| 60001 to 100001 | 4 | The floor of `ABranchThatComesLate…`. A floor just below the worst of 300 seeds is too near for a gate that plays 13: on 870 more, three floors broke 1 to 5 times |
| 310001 to 350001 | 4 | `ANewPlanInAnAlarm…`, which is costly and had been played on few seeds |

The gates also judged two later changes. The lease on a valve's way down seemed to fix the failed antenna, and left it on 10 seeds of 40. And `wifi-after-start` fell to 0.989 on one seed. Its limit stayed, since 779c9f2a had at least 0.997 on 153 seeds.
A fourth set of five draws was stopped for want of cores, so **no five draws in a row have passed: 12 of 15 did.**

The first whole run of the later code failed three of these tests:

| test | verdict |
|---|---|
| `root-blinks` | A real regression: 41 of 339 seeds were wrong, against 4 of 192. The limit stays. A later build was right on 24 of 24, which does not prove a fix |
| `test_regression.py` | Its overload was no longer one. The run keeps its other assertions, and a heavier one was added. Another model found that as strict |
| `herd` | **The gate was wrong, and was replaced after a change had failed it.** It counted late flows among those that three reference runs call feasible, and had been calibrated with one draw of those. On 16 new draws of 779c9f2a they counted 4 to 15 flows, and at least six had the far sensor that now failed it. The new limits come from that commit alone, and count all 17 flows. The later code leaves 2.4 out on average, against 2.8. A [second reading](changed-tests-second-reading.md) found it looser than the released test |

## Five new seeds on the later code

The 338 stories were played at 0c33504d with the seeds 7001, 8001, 9001, 10001 and 11001. Two draws passed, and four tests failed. Each was then played on many seeds.

| test | wrong at 779c9f2a | at 0c33504d | verdict |
|---|---|---|---|
| `ScannedHistory.…StepsOfEveryClock` | it had no follower | 7 of 40 | **A wrong answer:** a command was printed twice. [It is fixed](history-export.md#commands-under-way-in-a-step), and the test is unchanged |
| `OneWayLink.AValveTakesTheLongerWay`, the way down from 30 s | 0 of 300 | 28 of 300 | **A regression.** After the later changes to patches it is 0 of 300, at 964fd8ae. The test is unchanged |
| `ChangingTheHopKey.ReachesADevice…` | 1 of 300 | 1 of 300 | The test was wrong. It is now a gate with the same limit of 57 s, and a floor of 62 s. The worst seen is 59.3 s |
| `PollingGateways.Recover…`, that two children are polled | it had no polls | 2 of 100 | The test was wrong: the returned gateway can be left with no child to poll, at a share of 0.96 or more. It is now a gate, whose floor is one child. **It could not be measured on a release** |

So half of the tests that failed on a new seed had found a fault of the product, which seed 1 had passed. Another model recounted the runs of the two new gates, and accepted them.

The 347 stories were then played on the mesh of 9a46317a, with the unused seeds 510001, 520001, 530001, 540001 and 550001. **Only 540001 passed, so the stories still do not pass on five new seeds.**

| test | draws failed | on more seeds | state |
|---|---|---|---|
| all six `FailSafes`, which the release lacks | 1 | 3 of 60, for one of them | Mended. They assumed that the watchdog fires before the first command. The controller now starts 10 s late, with the same assertions |
| `FailSafes.ThatAPowerCut…`, the warning's end | 2 | 11 of 30 pass 61 s, by up to 0.5 s | Mended, **and looser:** a report's age is uncertain, so 64 s is the limit, and 14 of 20 seeds may pass 61 s. All six now pass on these five draws, and another model accepted both changes |
| `PlansAfterFaults.KnownIssueAFewSilence…` | 3 | 9 of those draws' 41 seeds, and 2 of 29 others, had over three silences | **Open, and perhaps a regression.** It passed all five draws at 0c33504d, and none of 24 seeds was wrong when its gate was set. The gate was not loosened |
| `Links.TwoGatewaysHearTheSameReadings…` | 1 | 7 of 200, against none of 200 at 779c9f2a | **Open.** The gateways take in fewer second copies than the story needs, 786 to 800 arrivals for 800 readings sent. It was not traced |
| `ScannedSwarm`, trial 550007 | 1 | it fails at 0c33504d too, and 70 other runs passed | **A wrong answer, since fixed.** An export repeated seven rows of status. Two gateways had written one silence with the same serial, and a scan compared each only with earlier serials (`RowWindow.GivesASilenceOnce…`) |

## What the later code allows

A gate can be tightened only where the code has become better. The cheap stories with the loosest gates were played on 300 seeds at 964fd8ae.

| test | wrong at 779c9f2a | at 964fd8ae | now |
|---|---|---|---|
| `AnothersAcknowledgement` | 26 | 30 | as it was |
| `ShortFade` | 20 | 21 | as it was |
| `ALineOfNewcomers` | 20 | 14 | as it was |
| `ASensorRestartsFiveTimes`: silent lives; its return | 22; 10 | 20; 8 | as it was |
| `UseARelay`, the way back | 12 | 16 | as it was |
| `ABranchThatComesLate`, a share under 0.97 | 19 | 22 | as it was |
| the same, not admitted; a very poor share | the worst share was 0 | 0; the worst share is 0.86 | Both are limited to 1 in 300, for 1 in 100, and a very poor share is one under 0.8, for 0.5 |
| `PollingGateways.Recover…`, its share | | 0 of 100, and 0 of 100 at 0c33504d | 1 in 100, for 8 |

So the faults behind the wrong seeds are as frequent as they were, and only three gates could be tightened. The small plants were not played on enough seeds to tighten theirs.
The suite's own run at 964fd8ae had 0 of 33 wrong in `root-blinks`, 0 of 36 in `half-made-change`, 2 of 57 in `time-source-loop` and 2 of 42 in `late-branch`. Its gate failed `priority-inversion`, with 10 of 252 against 1 of 159, and the product was changed.

## As strict from where

Promises, and the rules on history, are fatal on every seed that a gate plays, so for them every gate is stricter than the test it replaced. For the gated result, the table gives the share of wrong seeds from which the gate fails at least as often as the old test.
**Between the rate of unchanged code and that share, the gate catches less.** Most of the old test's failures there were its false alarms, but not all.

| gates | unchanged code is wrong on | as strict from |
|---|---|---|
| 1 in 300 | 0.3% | 1.5% |
| 1 in 100 | 1% | 4% |
| 3 in 100 | 3 to 4% | 9% |
| 8 in 100 | 6 to 10% | 16% |
| the end of a warning of lost fail-safe actions | 37% | Never. It may be 3 s later |
| two polled children | 1.5% | 11.5%, since the old assertion ran on seven seeds |
| `ANewPlanInAnAlarm` | 4% | 18% |
| `priority-inversion`, `half-made-change` | 0.6% | 4% |
| `root-blinks` | 2% | 10%. It also misses a planted loss of 1 to 3% |
| `time-source-loop` | 3% | 15% |
| `late-branch`, `priority0-overload` | 5% | 20% |
| the jammed band, a loaded relay's crash, dead valves, priority 3 on drawn plants | 6 to 8% | 15 to 20% |
| the chain's four crashes | 17% | 46% |
| `long-absent-root` | 48% | 85% |
| the swarm's count | 5% | 15%. `stuck` is no longer fatal |
| `herd` | 25% | 70%. Its 95% on five seeds is gone |
| `WireTime.SurvivesEach…` | 88% | Never. Returns may take 320 ms, for 100 |

The last three are plainly weaker, as the [second reading](changed-tests-second-reading.md) found. Their old forms failed on about half or more of the release's own draws.

## The calm `works` with two radios

`test_a_calm_plant_promises_what_arrives_on_time` judged one seed, on which under 2% of all messages may be on time and not promised. After the work on upkeep that seed had 2.16%.

| seeds 1 to 6, % | mean |
|---|---|
| ddaa6cf0: 1.13, 0.87, 1.26, 0.82, 0.88, 0.65 | 0.94 |
| ae979996: 2.16, 1.76, 0.93, 0.99, 0.61, 1.01 | 1.24 |

The difference is 0.31 ± 0.24, so a small real loss is not ruled out. The flows that are kept out are slow sensors whose forecast says `busy_relay`.
A gate that allowed one seed of five up to 2.5% was committed, but its second reader, a model, found it looser on the very bound that had failed. A later change to valves' trials also took seed 1 to 2.95%.
So the bound stays at 2%, and the test is now a known issue: one seed of three may be over it, up to 4%. The cause has not been traced.
