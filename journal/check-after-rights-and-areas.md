# The check from outside, after rights and areas

A tester who is a model, and wrote none of the code, checked e893a107. Two plants at a time shared six cores of a busy host. No seed was run twice.
No rule was broken, and no answer of `history` lacked a reading without saying so.

## Drawn faults

| `tools/check_promises.py plants/pilot` | broken | the alarm's promised share, at each controller | admitted at the end, of 70 | wake-ups over 10 ms late |
|---|---|---|---|---|
| 42101 | none | 0.53, 0.48 | 64 | 1 |
| 42102 | none | 0.41, 0.44 | 64 | 0 |
| 42103 | none | 0.47, 0.57 | 61 | 1 |
| 42104 | none | 0.54, 0.55 | 62 | 0 |

All but one of the flows that were out at the end had spent their budgets. The slowest takeover took 601 ms.

## Does history say when it lacks readings?

In one overloaded run of [the complex's benchmark](complex-benchmark.md), `history` lacked 36,977 readings, and its warnings were not recorded.
So a script recorded what `watch --json` was handed on six small plants, with three or five gateways and 480 or 600 readings a second.
In four, some or all gateways were killed, frozen or slowed. In the other two, every gateway was stopped again and again, for 20 ms to 7 s. The first two ran a slightly different build, with the same code for history.

Meanwhile the script asked for one flow, eight flows and the export of all. An answer was whole if it had each reading that had been handed over before the question. There were 300,994 such readings in all.

| exit status | whole | short |
|---|---|---|
| 0 | 738 | 0 |
| 1, "This may be incomplete" | 215 | 37 |
| 3, not served | 0 | 98 |
| ended by the script after 60 s, having warned | 1 | 0 |

No answer repeated or altered a reading. Each plant also had three followers: one that ran throughout, one with `--append` and one with `--after`.
The last two were killed every few seconds, and resumed 383 times. After 20 s of calm, all 18 had every reading once.

Stalled gateways thus give short answers that warn, which would explain the benchmark's run. That run itself was not repeated. Nor were power cuts, full disks, stepped clocks or a complex tried here.

## Small finds, not mended

- Just after every gateway restarts, a warning can name nobody: "GW-1 has restarted, and has not yet caught up with ". Two answers had it. `StoreTracker::trouble_in` prints its list of awaited peers even if that is empty.
- With five stalling gateways, four exports of under 20,000 rows took 34 to over 60 s. Just afterwards, 29,000 rows took 5 s. Probably a gateway counts a stall as work, and [rests three times as long](history-export.md#one-pass). That was not traced.
