# Exporting and following the history of all flows

`history` asked for one flow after another, and each request read most of the log again: see [history-of-many-flows.md](history-of-many-flows.md). A historian could neither load a day nor follow new rows without gaps.

## One pass

A `ScanRequest` gets one segment of the log, the earliest first, with only the wanted rows, in their stored form. It names the batches that the client has, so a gateway skips the segments that its peers have sent. The client keeps the gateways within 5 s of each other.
Rows wait in a window until every gateway has passed their time by 5 s. That is long enough to meet a reading's second copy, or a command's receipt. So memory goes by the plant's rate, and not by the export's length.

After each segment a gateway rests three times as long as its thread was busy, as shown by the time of its next wake-up. A count of bytes would have needed a constant fitted to one machine. The measured time also includes other work, so an export yields more under load.

A few named flows still go through the stores' index, which is quicker for one flow of a week. So does the audit trail, whose copies may be hours apart.

## Speed

`tools/time_history.py` on an idle 32-core EPYC, old and new in turn, three runs each. Three gateways without radios or other clients each hold the same 2.3 million readings of 1,290 flows. The old runs were stopped after 10 s.

| | c12b1956 | d36eb2ae | d36eb2ae, 9.4 million rows |
|---|---|---|---|
| `--kind readings`, rows/s | 27,100 to 32,500 | 695,000 to 771,000 | 665,000 to 805,000 |
| the same with `--json` | 27,100 to 30,900 | 621,000 to 714,000 | 639,000 to 807,000 |
| `--kind status`, of which the stores have none | unfinished | 0.62 to 0.72 s | 2.1 to 2.7 s |
| the client's memory for CSV, MB | 37 | 78 to 82 | 80 to 83 |
| the busiest gateway's thread, with all its other work | 29 to 47% | 26 to 30% | 28 to 31% |

The client takes 2.2 µs of processor a row, on two threads. In a profile, 42% of that is the window's trees and queue, which miss the cache, and most of the rest makes the text. So the window is the next limit, and then the gateways' quarter.
The gains of the direct writing of lines and of the second thread were not measured apart. Nor was an export timed beside a plant in an alarm.

## The cursor

| option | why not |
|---|---|
| a time | A row may be stored long after its time: a cut-off controller's commands, a valve's fail-safe action, a returning gateway's last batches |
| each gateway's place in its log | It dies with the disk, and says nothing of the copies on other gateways |
| each flow's last serial | Thousands of numbers, and commands' rows are not stored in the order of their serials |
| a file beside the output | A kill between the two writes repeats or loses rows |

The cursor is a set of batches and a time: those batches' rows before that time are out. Batch ids are the same on every disk, and the set is one run for each start of a gateway. It is printed in the row that it follows, so the output is its own record.

The first row of a group to come due stands for all its copies. Whether a group is out therefore follows from the cursor alone, and a follower that resumes only reads the last 20 s again.
A batch that is new and older than the cursor's time is late. Its surroundings are read again, to see which rows are repeats.

## What the tests found

`tests/stories/scanned_history_test.cpp` kills two followers every few seconds, through stories and swarm trials, and holds their rows and an export's against each flow's own query. It found four faults in the first design:

- **Clocks that went 6 h ahead and came back** left the last 3 s of rows waiting for 6 h, and every later row counted as late. The follower now gives out what it holds, lists those batches as wholly given, and goes on from the new time.
- **A step between a command and its receipt** printed the command twice. A row that is stored just after a step now waits 3 s, and gives way to a distant row of its group.
- **A batch that only a cut-off gateway had** was lost if the follower had fetched it, died, and resumed without that gateway. A cursor now leaves out the batches of which no row is out.
- **Gateways whose clocks differed by 45 s** dated receipts 45 s early, with an uncertainty of 91 s, and their commands were printed twice. Such a row now has its surroundings read at the middle and the end of its interval too.

A model that had not written this followed three live areas from the manual, through five kills of the follower, a gateway's and an area's. Its 2,685 rows had no gap or repeat. It found that a loop across areas was refused as ambiguous.

The live test that compares an export with each flow's own query failed on 12 of 96 runs on a loaded machine. Two gateways had dated one fail-safe action 3 ms apart, both truly. The scan gave the earlier copy, and the query the one that it met first.
Now the query gives the earlier one too, and the unchanged test failed on 0 of 144.

## Fail-safe actions in the cursor

A valve reports a fail-safe action until that is confirmed. The copies may be far apart, after a step of the clocks, or the first may have gone with its disk. A scan remembered each valve's last 256 but a cursor did not, so a follower that resumed in between printed the action twice. Each case arose once in 27 swarm trials.
`UnconfirmedFailSafe` builds the first: a valve that is deaf for 30 s, and a step of an hour. Before the fix it repeated the action for each of four steps back, and one of four forward. Withholding only the frames with messages did not show it.

The cursor now has each valve's latest run of ids, which are consecutive within a start. That costs about 40 digits for each valve that has failed safe while it was followed, so up to 7 kB on Marrowind.
Letting entries age out would bound that, but leave the fault for a valve that is cut off for longer. Asking history for earlier copies can't find one whose disk is gone.

## Commands under way in a step

New seeds of the stories showed a command twice on 7 seeds of 40. The controller dated its row once the outcome was known, by the new clock. Its receipt had the old date, from a gateway that could not know of the step yet. So neither row told of the other.

| the command's date, or the change | `…ThroughStepsOfEveryClock`, the 7 seeds | five steps and their returns after 1, 3 or 10 s: runs of 60 with a repeat |
|---|---|---|
| by the clock at its outcome | 7 fail | 15 |
| by the clock at its issue | 5 fail, since gateways follow a step up to 0.3 s apart | |
| by the old clock until 1 s after the step (`date_of_command`) | none | 13, all with a return after 1 s |
| and a batch that is only partly late is read again, since it hid the command from its late receipt | | 3 of 90 |

## Limits

- A command can still come twice if the clocks are set back, return within 3 s, and the follower dies within those 3 s. Its receipt then goes out in its place, and the cursor does not cover the receipt's time. It is a known issue, whose story repeats 3 or 4 commands on 38 seeds of 40.
- A cursor has only the run of fail-safe ids that each valve's last given action is in. A copy from an earlier start of the valve that is stored late, after a resumption and a step of the clocks, would come again.
- The third fault remains for a batch whose rows straddle the cursor's time, if every gateway with a copy is away at the resumption and the follower dies again before one returns. For acknowledged rows that takes two gateways, and the follower then warns.
- Copies that are dated over 5 s apart without a noted step or difference of the clocks are both printed.
- A follower that resumes may print a controller's silence for a flow that was already marked, as an export with `--from` does.
- A command that was printed as `unknown` while its controller was cut off is not printed again with its true outcome.
