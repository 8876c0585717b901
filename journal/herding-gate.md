# The herding test's floor rested on one seed

**The problem.** `test_herding.py` played seeds until one had a promised share of 0.99 or less, and wanted that one above 0.2. In 0.4.0 that was seed 5, with 0.63.
At 6fbb5c9d seed 5 is right, so it was seed 6, with 0.099. Had the collapse got worse?

**It had not.** Both builds played the test's plant and alarm on seeds 1 to 84.

| | 0.4.0 | 6fbb5c9d |
|---|---|---|
| mean promised share | 0.778 | 0.778 |
| seeds at 0.99 or less | 36 | 36 |
| seeds under 0.9, and their mean | 27, 0.33 | 29, 0.37 |
| **seeds under the floor of 0.2** | **10** | **7** |
| mean of the seeds above 0.99 | 0.9971 | 0.9974 |
| mean of the seeds above the floor | 0.876 | 0.846 |
| seeds with a broken promise | 0 | 0 |

Seed by seed, the later build gains 0.000, with a standard error of 0.020. So a loss of over 0.04 is unlikely, and a smaller one would not show.

| seed | 6 | 10 | 16 | 22 | 38 | 44 | 52 | 67 | 69 | 81 | 84 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 0.285 | 0.005 | 0.007 | 0.194 | 0.031 | 0.108 | 0.078 | 0.018 | 0.044 | 0.024 | 0.003 |
| 6fbb5c9d | 0.099 | 0.086 | 0.001 | 0.361 | 0.262 | 0.719 | 0.018 | 0.021 | 0.414 | 0.011 | 0.001 |

The old test fails 10 draws of 36 on 0.4.0 itself. **The wrong guesses** were the full wait after a relapse (32d0fba3) and the stretches that marks no longer clear (5805d5bb). Neither was played alone, since there was no loss to explain.

**The new test** keeps the plant, the alarm, 0.99 and 0.2, and plays at least 20 seeds. It fails if:

- any seed breaks a promise;
- no seed shows the issue, or all that show it are under the floor;
- over nine are under the floor, with two more seeds played for each;
- the mean of those above the floor is 0.66 or less, which is four standard errors under 0.4.0's.

| seeds under the floor, of the 43% that show the issue | the old test fails | the new count fails |
|---|---|---|
| 12%, as in 0.4.0 | 28% | 1.1%, or 3.5% with the error of that rate |
| 20% | 47% | 21% |
| 30% | 70% | 73% |
| 35% | 82% | 90% |
| all 43% | always | 99%, and the second rule always |

**So it is as strict from about 30%, and weaker below that.** It also catches collapses that come more often, which the old test could not.
With 0.4.0's results played back, it passes. It fails if every loss is set to 0.1, if every share is capped at 0.6, or if the losses are taken out. It passes if each collapse's share is halved, as the old test would have.

**Cost.** 26 runs for 5 or 6, on four cores for one. They took 100 s on eight cores of a busy machine.

**Still open.** The collapse is deeper than the old floor suggested: on one seed in ten almost nothing is promised. Seed 6 had 5 of 300 flows admitted at 40 s, before the load doubled, and control took two thirds of its air. 25 seeds collapse on both builds, and only 6 on one.
