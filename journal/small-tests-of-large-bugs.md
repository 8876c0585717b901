# Small tests for the bugs of large plants

**The problem.** Fifteen known issues had no test, since they had been seen only on large plants or in long live runs. Nothing would have told of a cure, or of their getting worse.

| option | outcome |
|---|---|
| Play the large plants | Not built. One run takes minutes, and the tests are at their limit of time |
| Cut cells out of Marrowind | Not built. The cuts that other tests use have over 400 devices |
| Build each cause on a grid of at most 120 devices, beside a run that lacks only the cause | Chosen. The ten cases take about 50 s of one core together |

These are on seeds 101 to 108, at e7306057. The limits were set on seeds 1 to 10 of an earlier build. That a case has the same cause as its large plant is inferred from the symptom and the second run, and was not traced.

| cause | measure | without it | with it |
|---|---|---|---|
| A gateway dies after an annexing | on time | 0.91 to 1 | 0.78 to 0.90 |
| A whole plan is delivered | share | 0.99 to 1 | 0.77 to 0.92 |
| A third of the plant loses its gateway, on three channels | share | 1 | 0.29 to 0.35 |
| Relays die in the alarm, and not before the start | on time | 1 | 0.69 to 0.97 |
| Thirty valves under loss, and not five | on time | 1 | 0.35 to 0.48 |
| Eight valves of priority 3 share a repeater with sensors | priority 0 | 1 | 0.45 to 0.80 |
| 3% of frames are damaged, on four channels | share | 0.74 to 1 | 0.36 to 0.65 |
| The same, mostly commands | share | 1 | 0.33 to 0.52 |
| Polls, and not slots, on three channels | share | 1 | 0.84 to 0.96 |
| An overload of one channel | priority 0 | 0.99 to 1 | 0.17 to 0.59 |

The slow return of a polling gateway's neighbours shows on 5 seeds of 120.

**What failed.** A long reading's loss at a relay with shorter slots did not show in any of several small layouts, whose idle relays have room. On a busy field it showed, but could not be told from an overload.
So its test asks the plan's checker whether each alternate could pass the reading on, and 21 of 96 drawn plants fail that.

**What is no bug.** Four lines became limits in the manual: hosts that stall, gateways that share cores, budgets that real misses have spent, and one plant of 60 gateways.
Marrowind at twice its peak shares the line and the test of the crowd whose load doubles. The valve behind a one-way link [was fixed](mesh-stuck-flows.md).

`KnownIssues` in `tests/install/test_manual.py` holds the page and the expected failures against each other.
