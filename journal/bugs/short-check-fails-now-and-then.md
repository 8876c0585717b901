# The test of the short check failed now and then

**Found** by a model, in one whole run of the tests at 2f959196. `outside.test_check` failed, and then passed alone. The first controller had no reading of PT-1014 in the pilot's first 20 s, and every promise was kept. That run's record was not kept.

**Cause.** Forty tests doctored the record of a live run, and several needed readings of that sensor from before it is killed at 20 s. Nothing promises those: a flow has 60 s to be decided, and on a slow host it is marked.

| cold starts of the pilot, on 2f959196 | runs | with a flow that had delivered nothing by 20 s |
|---|---|---|
| simulated | 120 | 0 |
| simulated, with nodes that start up to 3 s apart | 120 | 0 |
| simulated, with up to three stalls of all nodes, of 20 ms to 1 s | 120 | 0 |
| live, two or four plants on three cores | 14 | 0 |
| live, seven plants on three cores | 7 | 7, with 18 to 30 flows each. PT-1014 was among them in 3 |

With every sync slowed to 150 ms, none of the alarm's readings arrived either. So a starved processor or disk gives the symptom, and nothing else that was tried does.
Which of the two it was is not known, and neither trial matched the failed run wholly, since both also broke rules that assume a prompt host. Eighteen busy loops beside the test did no harm.
A fault of one device would have had to pick the one fast sensor of 60 that the tests look at.

**A wrong guess** was that simulations ran beside it. ctest runs `outside`, `page` and `install` serially, and `live` apart from the rest. The other suites that use sockets wait up to 30 s for conditions.

**Fix.** The doctored tests use a kept record, as `test_drawn` and `test_marks` did already. `test_short_run` still runs the pilot live, and asks only that every promise is kept.

**Cost.** 460 KB in the repository, to be made again if the record's format changes.

**Test.** What the old test demanded by accident, `cases/test_cold_start.py` demands of all 69 flows on 20 seeds, in virtual time.
