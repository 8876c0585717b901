# Lesser valves' trials got a vital valve marked, and then starved it

- **Found by** the tester of the fixes for starved valves, a model.
- **Showed as** a promised share of 0 to 0.47 for a valve of priority 0, beside ten valves of priority 3 at 100 ms and q = 0.9985. 0.4.0 has 1.00, since it starves those ten.
- **Causes.** The tester guessed at ordinary trials, and a trace of the controller's verdicts showed two causes.
  1. The ten kept the last relay deaf, so its hop warned. A fast flow keeps a trial's air under a warning, and a slow one does not. So the ten had that air for 65% of the time, and the vital valve's commands were spare. Those missed, which kept it marked.
  2. A budget of three misses lacks answers every few commands. Each answer then began a new trial, with air and no rest.
- **Fix,** in `Flow::run_trial`. Under a hop's warning, a fast valve keeps its air only if it has priority 0. A lesser valve whose budget can't outlast an answer keeps its air for as long as one answer may take, and then rests for 2 to 20 s, however often its trial starts again.

| in the story's line of three hops | the vital valve is promised throughout | share of its commands that arrive |
|---|---|---|
| before | 0 of 8 seeds | 0.13 to 0.69 |
| the first rule alone | 15 of 30 | |
| the first rule, and spare room until admission | 24 of 24 | 0.99 to 1.00 |
| the first rule, and rests (kept) | 16 of 16 | |
| before, with q = 0.9 for the ten, which are then admitted | 0 of 8 | 0.05 to 0.51 |
| the first rule, likewise | 2 of 6 | 0.62 to 1.00, and over 0.95 on 25 of 30 |

- **What failed.** [Two filters](hopeless-valves-got-endless-trials.md) on the trials for lack of answers had each moved the harm to a neighbouring case. Only taking the air from warned lesser valves left the vital one with a fifth of its commands on half of the seeds with q = 0.9. Six lucky seeds made the first rule look sufficient.
- **A regression on the way,** found by the fix's tester, a model. With spare room until admission, a lone valve at 20 ms never returned, since a gateway thins its spare commands. Rests that began with commands which had been spare brought it back after over 60 s on 5 of 16 seeds. Now it is back in time on all 16: `AVeryFastLesserOneReturnsAfterAnOutage`.
- **Undone.** The first rule at first gave slow valves of priority 0 that air too, and the table was measured so. On a bad link they then took sound sensors' share from 0.78 to 0.60 over 20 simulated seeds, and from 0.58 to 0.30 live.
- **Cost.** The first rule moved the share by -0.26 ± 0.24 points on 30 small plants, and by +0.31 ± 0.74 on 14 further lossy skids (`tools/compare_builds.py`). Lesser valves that are warned get fewer commands through, and return later.
- **Still open.** Lesser valves that are admitted can keep a relay so busy that the vital one is marked. No level sheds commands (N46). `KnownIssueAdmittedLesserOnesKeepARelaySoBusyThatAVitalOneIsMarked`.
- **Tests.** `StarvedValves.LesserOnesWithTinyBudgetsTakeNoTrialsThatGetAVitalOneMarked`, and for the marked vital valve that starves, `KnownIssueAMarkedVitalOneGetsFewCommandsWhileLesserOnesKeepItsRelayBusy`.
