# A third reading of the changed tests, and of the radio model

A model that had written none of the changes read every changed or removed line since 779c9f2a in the air, the simulator, `tests/{cases,failover,figures,install,live,outside,stories}`, `tools/check` and the swarm.
In the other folders of `tests` it read those since the [second reading](changed-tests-second-reading.md). Nobody has read its own changes a second time.

## The radio model

The air is unchanged, and protocol code has gained no way to the simulator's truth.

| change | finding |
|---|---|
| Only radios that hear a frame catch up with their tables | One program, linked with the air of 779c9f2a and of 0c33504d, gave random orders on 300 sites of 10 to 80 radios. It used tables, windows, contention, power cuts, interference and loss. All 462,194 receptions, and every outcome and energy, were the same |
| PAN ids | A frame of another network is neither taken nor acknowledged, even by a radio that overhears. It still holds the receiver and interferes, and a short acknowledgement still crosses networks. `Networks.*` shows each |
| Between areas | A link has the mean of both areas' terrain. The model is silent on that, and one plant's links are as before |
| Plans on spare cores | A job still ends when its charge has passed. Marrowind's regions are charged 1.75 s, and took 0.65 s on a busy machine |
| Flash | A valve's note of fail-safe actions could be written 530 times in an hour, against the model's once a minute. It is now 60 at most. A device with a valve and other flows needs more than the model's 16 bytes, as [the manual](../docs/radio.md#hardware) now says |
| `usable_links` | It reads the true links, and only the planner and the command line call it |

## The tests that had no second reader

| test | verdict |
|---|---|
| `SlowFlow.OfReadings…` | **Eased, and it hid a regression.** See below. It now demands over 0.9 on each of 12 seeds, where the release demanded 0.8 on one |
| `SlowSensor.*`, five tests | **Lost by accident.** 282ea903 wrote new tests over their file. They still pass, and are back in `doubt_reports_test.cpp` |
| `AReadingThatNoBoundFitsGoesLast` | Its successor follows the documented rule, but no longer asserted that the promised readings arrive. They now must do exactly as well as without that reading, at 22 deadlines. The product passes |
| `EachGatewayFetchesAChangeOnce` | As strict about the lists. Its first workload sent 63 copies' worth of bytes against a limit of 24, since each gateway that is told of a change writes a row of the audit trail for each line. That workload is back, with 220 bytes allowed for each such row |
| `CrashOfALoadedRelay` | It excuses a first plan that lacks room, past its first 100 seeds. That is an old bug, with its own line and test: 17 of 400 seeds show it at 779c9f2a, and 9 at 0c33504d |
| Lossy `works` | Eased from a limit that had just been tightened. It is stricter than the release's: 0.9 on time for 0.85, and a floor of 0.6 for 0.4 |
| The order of rows after an upgrade | An export is now documented to come in order of time, which `ScannedHistory.*` tests. A lost, doubled or moved row of a flow still fails |
| `--fix` with `--any-one-loss` | They now work together, and `test_against_sim.py` checks the result against the simulator |
| The page size in `tools/check/disks.py` | Needed. With pages of 1 KiB the old offset lay beyond the file's end. It still zeroes 8 KiB in the middle |

The other late changes were as strict, or followed a documented change: the tests of the former bound and of the flow index have successors of the same kind, and the three forwarding tests with new deadlines keep their assertions.
`herd` and the swarm's `stuck` stay looser than in the release, as the second reading says. Both are known issues.

## Changes made during the reading

| test | verdict |
|---|---|
| `FailSafeReports.SayHowMany…` | As strict. The count became a span, which is bounded at both ends |
| `ProofBodies.OfAnyOtherLength…` | As strict. It names the one new length, and has a new refusal |
| `AllDisks.ThatAreLost…` | Stricter, since its bug is fixed. The fix leaps over terms, and could have used them all up, so it now stops at half of them |
| `ChangingTheHopKey.ReachesADevice…` | A gate of six seeds for one, with the same limit. One seed of 300 is wrong, at 779c9f2a too |
| `PollingGateways.Recover…` | Looser on the number of gateways that poll, while under 11% of seeds are wrong. Its gate on the share is tighter |
| `FailSafes.ThatAPowerCutHasLost…` | Looser: a warning may outlast the valve's restart by a report's life of 4 s, where it was 1 s. The manual promises no tighter end, and a third of all seeds broke the old limit. It now plays 20 seeds |
| The waits for `mosquitto_sub` | As strict. A subscriber that hangs is killed, and what it has printed is still judged |
| The upgrade's receipts | A receipt that two gateways stored may now have the earlier date. The test counts those exactly |

## A doubt that fed itself

The slow flow crosses eight idle hops every 20 s, with D = 55 ms and clocks of 200 ppm. When its seed failed, a gate was fitted to 240 seeds of the code of a few commits before. That code had the fault too.
**A gate must be measured on the last release.**

A trace of each hop showed the cause. A reading alone takes 2.9 ms a hop. With a report in its frame, which has 55 bytes for 22, it misses the next window and takes 8 ms.

1. The bound is near D, so the sensor sometimes comes into doubt, and is marked.
2. It then repeats its report every 2.5 s. A quarter of those go with a reading, which is late, so the readings never prove the path.
3. Reports are now half of the hops' traffic, and each hop measures their delay as its own. So the bound rises, and the doubt lasts.

| | readings on time; worst seed | promised share, 30 seeds |
|---|---|---|
| 779c9f2a | 0.999; 0.97 of 240 | 1.00 |
| 0c33504d | 0.953; 0.73 of 240 | 0.58 |
| A report follows a hurried slow reading by 100 ms | 0.999; 0.97 of 30 | 0.75 |
| Also, a long proof is no sample of a hop's delay | 1.000; 1.00 of 200 | 0.97 |

Leaving the report to the next heartbeat would have cost no frame, but a repeat could then miss a new controller's first trial.

On 36 plants of 80 devices with faults, the two changes moved the share by -0.001 ± 0.002 and the loops held by +0.004 ± 0.017. The worst run lost 0.034. Large plants were not compared.
On 7 of the 30 seeds the sensor is still marked for a while, and proves its path with its readings. With the faulty code at D = 60 ms it did about as well as the release at 48 ms, so on a quiet path the new bound is the looser.

## Two live tests that failed once at bdc92e1f

Another model read both proposed changes.

- **A drill's witness.** Its valve was stopped before a fail-safe report was answered, so history rightly warned. Asking only for readings and commands was accepted, but a second test then failed in the same way.
  So both keep their old assertions, and `run_plant` removes the valves' notes unless a test is about them. Nobody else read that change. The second failure also shows an open fault: an answer gives only its first warning, so this one can hide another.
- **`KeySwitch`.** One command, sent just after all gateways had crashed, got no receipt. That happened to 1 of 32 such commands in overloaded repeats, and the next one was confirmed. The cause was not traced.
  Allowing a second try was rejected, since it would also pass a valve that is deaf for a second. So the test is unchanged, and can fail again.
