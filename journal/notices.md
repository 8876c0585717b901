# At most ten notices for an upset

## The problem

When a gateway of Marrowind lost power in an alarm (`crash-in-alarm`), there were 1,998 changes of status in 50 s, each a line of `watch --status`.
The page had up to 158 alarms in that run.

## Options

| option | verdict |
|---|---|
| Cut the list at ten | Not built: it hides flows |
| Ten in any ten minutes | Not built: a gateway's loss could wait for minutes behind chatter |
| **Merge by cause, and give each upset ten turns at growing gaps** | Chosen. A gateway's fault begins an upset of its own if no turn is free |

That loss is now 6 notices, the first about a second after it, and the page had 6 alarms at its worst moment. The whole run, with its cold start, was 17 notices in three upsets.
A review takes up to 33 ms on Marrowind, once a second, and under 0.1 ms on the pilot.

On the pilot, the first version spent three of six notices on one lost gateway, as its flows were marked one by one. Further flows of a known fault now wait
for the end, unless they cost a loop.

The price: late in a long upset, news may wait for 160 s. The page always shows the present.

## Details that the manual leaves out

In `watch --json`, `event` says what each line is. A reading there and in `history --json` has `time`, `flow`, `serial`, `payload` (hex), `value` and `quality`, and where they apply `units`, `values` and `fault`.
In `history`'s CSV, text that a spreadsheet would take for a formula gets a leading `'`.

A notice is `new`, or at the end of an incident `still` or `clear`. Its JSON has `time`, `kind`, `cause`, `blamed`, `flows`, `loops` and `reason`. `passed` has the marks that came and went without a notice.
